"""What must not matter: the grid's direction, the datum, the step and the boundaries' books."""

import numpy as np

from flood_physics.cases import case, hills, misfit
from flood_physics.lab import Series, near, small


@case("symmetry")
def symmetry(lab):
    """A pond bursts into a town of blocks and thin oblique walls."""
    grid = lab.grid(80, 80, 2)
    bed = np.full_like(grid.x, 20)
    for long, wide in [(14, 14)] * 25 + [(40, 2)] * 15:
        s, across = grid.axes(
            lab.pick(0, np.pi) * (wide == 2), (lab.pick(0, 160), lab.pick(0, 160))
        )
        bed[(abs(s) < lab.pick(3, long)) & (abs(across) < lab.pick(2, wide))] = 24
    pond = np.maximum(21.5 - bed, 0) * ((grid.x < 60) & (grid.y > 70))

    def peaks(turn, lift=0):
        return turn(
            lab.run(
                grid, terrain=turn(bed) + lift, initial_depth=turn(pond), manning=0.03, duration=80
            ).peak
        )

    plain = peaks(np.asarray)
    yield small("peaks when mirrored, m", abs(peaks(np.fliplr) - plain).max(), 0.02)
    yield small("peaks when flipped, m", abs(peaks(np.flipud) - plain).max(), 0.02)
    yield small("peaks when transposed, m", abs(peaks(np.transpose) - plain).max(), 0.02)
    yield small("peaks 2,000 m higher, m", abs(peaks(np.asarray, 2000) - plain).max(), 0.02)


@case("time-step")
def time_step(lab):
    """A flash flood in a rough valley, with the chosen step and a much shorter one."""
    grid = lab.grid(60, 20, 5)
    s, across = grid.axes(0)
    scenario = dict(
        terrain=50 - lab.pick(0.005, 0.03) * s + (across / 30) ** 2 + hills(lab, grid, 0.15),
        manning=lab.pick(0.03, 0.05),
        duration=400,
        gauge_every=5,
        inflow=[dict(box=[0, 30, 15, 70], discharge=Series([0, 100, 300, 400], [0, 60, 0, 0]))],
        outflow=[dict(edge="east")],
        line=[dict(name="foot", points=[[250, 100], [250, 0]])],
    )
    chosen, short = lab.run(grid, **scenario), lab.run(grid, **scenario, time_step=0.01 * grid.cell)
    yield small("misfit of peak depths, %", misfit(chosen.peak, short.peak, short.peak), 2)
    flow, exact = (out.line("foot").values.max() for out in (chosen, short))
    yield near("peak flow, m3/s", flow, exact, 0.03)


@case("balance-open", closed=False)
@case("balance", closed=True)
def balance(lab, closed):
    """The water in the final raster, against what was put in."""
    grid, rate, flow = lab.grid(48, 48, 2), lab.pick(20, 100), lab.pick(1, 3)
    bed = 300 - 0.03 * grid.axes(lab.angle())[0] + hills(lab, grid, 0.4)
    tide = dict(edge="north", level=Series([0, 200, 400], [298, 300, 298]))
    edges = {} if closed else dict(level=[tide], outflow=[dict(edge="south")], infiltration=10)
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.03,
        duration=400,
        rain=[dict(rate=rate)],
        inflow=[dict(x=20, y=30, radius=5, discharge=flow)],
        **edges,
    )
    given, stored = (
        400 * (flow + rate / 3.6e6 * grid.width * grid.height),
        out.depth.sum() * grid.cell**2,
    )
    if closed:
        yield small("water gained or lost, share", abs(stored / given - 1), 1e-4)
    else:
        yield small(
            "error in balance.csv, share",
            abs(out.series("balance", "error").values).max() / given,
            1e-4,
        )
    yield small(
        "raster against table, share",
        abs(stored - out.series("balance", "stored").values[-1]) / given,
        1e-4,
    )
    yield small("depth below 0, m", max(0, -out.depth.min()), 0)
