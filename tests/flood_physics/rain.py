"""Rain that runs off a plane."""

import numpy as np

from flood_physics import truth
from flood_physics.cases import both, case, late, misfit, worst
from flood_physics.lab import near, small


def rain_on_plane(lab, grid, angle, slope, manning, rate, **options):
    """The time for 600 m to reach a steady flow, and results with lines at 120 and 600 m."""
    rise = round(truth.normal_depth(rate / 3.6e6 * 600, manning, slope) * 3.6e6 / rate)
    return rise, lab.run(
        grid,
        terrain=500 - slope * grid.axes(angle)[0],
        manning=manning,
        duration=3 * rise,
        gauge_every=rise / 20,
        **options,
        rain=[dict(rate=rate)],
        outflow=[dict(edge=e) for e in ["east", "north"][: 1 + (angle > 0)]],
        line=[dict(name=str(x), points=[[x, grid.height], [x, 0]]) for x in (120, 600)],
    )


@both("runoff")
def runoff(lab, oblique):
    """A storm on a steep plane of 30 m cells, against the kinematic wave."""
    slope, manning, rate = lab.pick(0.05, 0.3), lab.pick(0.03, 0.1), lab.pick(50, 100)
    grid, angle = lab.grid(30, 30 if oblique else 4, 30), lab.angle(oblique)
    rise, out = rain_on_plane(lab, grid, angle, slope, manning, rate)
    uphill = np.minimum(grid.x / np.cos(angle), grid.y / max(np.sin(angle), 1e-9))
    judged = (abs(grid.x - 500) < 250) & (abs(grid.y - grid.height / 2) < 250)
    exact = truth.normal_depth(rate / 3.6e6 * uphill[judged], manning, slope)
    yield small("misfit of depths, %", misfit(out.depth[judged], exact, exact), 6)
    if not oblique:
        share = np.interp([0.7 * rise, 3 * rise], *out.line("600")) / (
            rate / 3.6e6 * 600 * grid.height
        )
        yield near("rising flow, share of rain", share[0], 0.7 ** (5 / 3), 0.08)
        yield near("steady flow, share of rain", share[1], 1, 0.01)


@case("film-drizzle", rate=1, limit=0.05)
@case("film-short-step", rate=15, limit=0.02, time_step=0.1)
def film(lab, rate, limit, **options):
    """All the rain above a line crosses it, steadily. The drizzle is about `dry_depth` deep."""
    grid, rate = lab.grid(24, 4, 30), rate * lab.pick(0.8, 1.3)
    out = rain_on_plane(lab, grid, 0, lab.pick(0.015, 0.03), lab.pick(0.03, 0.05), rate, **options)[
        1
    ]
    shares = np.array(
        [late(out.line(str(x))) / (rate / 3.6e6 * x * grid.height) for x in (120, 600)]
    )
    yield near("worst flow, share of rain", worst(shares, 1), 1, limit)
