"""Steady flow over bumps, down slopes and along channels."""

import numpy as np

from flood_physics import truth
from flood_physics.cases import both, case, hump, misfit, ramp, worst
from flood_physics.lab import Figure, near, small
from flood_physics.truth import G


class Reach:
    """Water enters within 18 cells of an edge, or of a corner, and is held beyond 60.

    From a corner it meets the grid at every angle, with no stepped walls. `s` counts cells.
    """

    s = np.linspace(18, 60, 841)

    def __init__(self, lab, radial, cell, q):
        self.lab, self.radial, self.cell = lab, radial, cell
        self.q = q * (32 / self.s if radial else np.ones_like(self.s))

    def judge(self, bed, exact, manning, tail_depth, time, limit):
        grid = self.lab.grid(63, 63 if self.radial else 4, self.cell)
        s = (np.hypot(grid.x, grid.y) if self.radial else grid.x) / self.cell
        source = 18 * self.cell
        if self.radial:
            inflow = dict(
                x=0, y=0, radius=source, discharge=ramp(self.q[0] * source * np.pi / 2, time / 8)
            )
        else:
            inflow = dict(
                box=[0, 0, source, grid.height], discharge=ramp(self.q[0] * grid.height, time / 8)
            )
        tail = bed[-1] + tail_depth
        out = self.lab.run(
            grid,
            terrain=np.interp(s, self.s, bed),
            manning=manning,
            duration=time,
            initial_level=tail,
            inflow=[inflow],
            level=[dict(mask=s > 60, level=tail)],
        )
        depth, exact = out.depth, np.interp(s, self.s, exact)
        before, judged = (s > 20) & (s < 23), (s > 20) & (s < 57)
        yield small("misfit, %", misfit(depth[judged], exact[judged], exact[judged]), limit)
        yield near("depth upstream, m", depth[before].mean(), exact[before].mean(), 0.03)


@both("bump-supercritical", "radial", tail=0, second=0.3, limit=6)
@both("bump-jump", "radial", tail=1.3, limit=4)
@both("bump-transcritical", "radial", tail=0, limit=4)
@both("bump-subcritical", "radial", tail=2, limit=1)
def bump(lab, radial, tail, limit, second=0):
    """The second bump lies in the fast water below the first."""
    reach = Reach(lab, radial, 2, q=lab.pick(1.7, 2))
    bed = lab.pick(0.7, 0.8) * hump(reach.s, 33, 10) + second / 2 * hump(reach.s, 50, 6)
    exact = truth.steady_depths(2 * reach.s, bed, reach.q, 0.01, tail)
    yield from reach.judge(bed, exact, 0.01, tail, 500, limit)


@both("macdonald-jump", "radial", shape=lambda s: 1 - 0.3 * np.tanh((s - 30) / 6), drown=3, limit=4)
@both("macdonald-trans", "radial", shape=lambda s: 1 - 0.3 * np.tanh((s - 38) / 8), limit=3)
@both("macdonald-sub", "radial", shape=lambda s: 1.2 + 0.5 * hump(s, 38, 16), limit=2)
def macdonald(lab, radial, shape, limit, drown=0):
    """The bed fits a chosen depth (MacDonald and others, 1997). A pool forces the jump."""
    reach, manning = Reach(lab, radial, 5, q=lab.pick(1.5, 2.5)), lab.pick(0.025, 0.035)
    exact = truth.critical_depth(reach.q) * shape(reach.s)
    loss = np.cumsum((manning * reach.q) ** 2 / exact ** (10 / 3) * np.gradient(5 * reach.s))
    bed = 20 - loss - exact - (reach.q / exact) ** 2 / (2 * G)
    tail = exact[-1] + drown
    if drown:
        exact = truth.steady_depths(5 * reach.s, bed, reach.q, manning, tail)
    yield from reach.judge(bed, exact, manning, tail, 1000, limit)


@both("normal-0.3", slope=0.3, deep=0.2, cell=5)
@both("normal-0.1", slope=0.1, deep=0.3, cell=5)
@both("normal-0.01", slope=1e-2, deep=0.5, cell=10)
@both("normal-0.001", slope=1e-3, deep=1, cell=50)
@both("normal-0.0001", slope=1e-4, deep=1, cell=400)
def normal(lab, oblique, slope, deep, cell):
    slope, manning, angle = slope * lab.pick(0.8, 1), lab.pick(0.03, 0.06), lab.angle(oblique)
    grid, speed = lab.grid(48, 48 if oblique else 4, cell), deep ** (2 / 3) * slope**0.5 / manning
    flows = dict(west=grid.height * np.cos(angle), south=grid.width * np.sin(angle))
    out = lab.run(
        grid,
        terrain=100 - slope * grid.axes(angle)[0],
        manning=manning,
        duration=3 * grid.width / speed,
        initial_depth=0.7 * deep + 0 * grid.x,
        inflow=[dict(box=grid.edge(e), discharge=deep * speed * w) for e, w in flows.items() if w],
        outflow=[dict(edge=e) for e in ["east", "north"][: 1 + oblique]],
    )
    middle = np.hypot(*grid.axes(0)) < 10 * cell
    if oblique:  # where the two inflows meet, they leave a wake
        middle &= abs(grid.axes(angle, (0, 0))[1]) > 7 * cell
    yield near("worst depth midway, m", worst(out.depth[middle], deep), deep, 0.03)


def river(lab, grid, angle, origin, cell, cells, slope, banks):
    """A straight river 1 m deep: distances along it, its bed, and a scenario with no outlet."""
    s, across = grid.axes(angle, origin)
    manning, half = lab.pick(0.03, 0.04), cells * cell / 2

    def section(y):
        return (y / half) ** 2 if banks else np.where(abs(y) < half, 0, 5)

    area = np.mean(np.maximum(1 - section(np.linspace(-half, half, 2001)), 0) ** (5 / 3)) * 2 * half
    inside = (s > -half) & (abs(across) < 1.5 * half + cell)
    thalweg = 100 - slope * s
    bed = np.where(inside, thalweg + section(across), np.nan)
    scenario = dict(
        terrain=bed,
        manning=manning,
        duration=2.5 * grid.width / np.cos(angle) * manning / slope**0.5,
        initial_depth=np.maximum(thalweg + 1 - bed, 0),
        inflow=[
            dict(x=origin[0], y=origin[1], radius=half, discharge=area * slope**0.5 / manning)
        ],
    )
    return s, np.where(abs(across) < half / 2, bed - thalweg, np.nan), scenario


@case("valley-16", cells=16, slope=0.002, banks=True, limit=0.05)
@case("valley-4", cells=4, slope=0.002, banks=True, limit=0.25)
@case("channel-16-steep", cells=16, slope=0.02, limit=0.1)
@case("channel-4-steep", cells=4, slope=0.02, limit=0.35)
@case("channel-16", cells=16, slope=0.002, limit=0.08)
@case("channel-4", cells=4, slope=0.002, limit=0.25)
def channel(lab, cells, slope, limit, banks=False):
    """Oblique to the grid. A channel has upright walls, and a valley is a parabola."""
    angle, cell, margin = lab.angle(), 10, cells
    grid = lab.grid(80 * np.cos(angle) + 2 * margin, 80 * np.sin(angle) + 2 * margin, cell)
    s, offset, scenario = river(lab, grid, angle, (margin * cell,) * 2, cell, cells, slope, banks)
    scenario["terrain"][s > 80 * cell] = np.nan
    out = lab.run(grid, **scenario, level=[dict(mask=s > 78 * cell, level=101 - slope * 78 * cell)])
    yield near(
        "depth, m", np.nanmean((out.depth + offset)[abs(s - 35 * cell) < 10 * cell]), 1, limit
    )


@case("river-leaves-60", degrees=(55, 60), low=0.78)
@case("river-leaves-35", degrees=(30, 40), low=0.85)
def river_leaves(lab, degrees, low):
    """The depth at an outflow edge, over that upstream.

    An edge that goes by the bed's fall along the current, not across the edge, gives 0.91 and 0.85.
    """
    angle, cell = lab.angle(True, *degrees), 10
    grid = lab.grid(12 + 70 * np.cos(angle), 36 + 70 * np.sin(angle), cell)
    s, offset, scenario = river(lab, grid, angle, (12 * cell,) * 2, cell, 12, 0.003, banks=True)
    depth = lab.run(grid, **scenario, outflow=[dict(edge="east")]).depth + offset
    edge = depth[grid.x > grid.width - 2 * cell] / np.nanmean(depth[abs(s - 30 * cell) < 8 * cell])
    yield Figure("worst depth at the edge, share", worst(edge, 1), 1, low, 1.15)


@case("houses")
def houses(lab):
    """Houses beside a smooth road must not matter to water that stays between the kerbs."""
    slope, manning, deep = lab.pick(0.0012, 0.0014), lab.pick(0.011, 0.012), 0.12
    grid = lab.grid(60, 40, 5)
    s, across = grid.axes(0)
    built = (abs(across) > 25) & (abs(across) < 90) & (abs(s) < 25)
    bed = 20 - slope * s + 0.14 * (abs(across) > 15) + 5 * built
    flow = 30 * deep ** (5 / 3) * slope**0.5 / manning
    out = lab.run(
        grid,
        terrain=bed,
        manning=manning,
        duration=1500,
        inflow=[dict(box=[0, 85, 5, 115], discharge=ramp(flow, 300))],
        outflow=[dict(edge="east")],
    )
    yield near("greatest depth, m", out.depth[abs(s) < 60].max(), deep, 0.03)
