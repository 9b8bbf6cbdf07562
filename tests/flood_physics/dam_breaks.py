"""Still water, dam breaks and moving shores."""

import numpy as np

from flood_physics import truth
from flood_physics.cases import SMOOTH, both, case, hills, misfit
from flood_physics.lab import Series, near, small
from flood_physics.truth import G


@case("lake")
def lake(lab):
    grid, level = lab.grid(48, 48, 2), lab.pick(100, 900)
    bed = level - 1 + hills(lab, grid, 2)
    bed[hills(lab, grid, 1) > 1.5] = np.nan
    out = lab.run(grid, terrain=bed, manning=0.02, duration=200, initial_level=level, hazard="DV")
    still = np.nan_to_num(np.maximum(level - bed, 0))
    yield small(
        "change of level, m", max(abs(d - still).max() for d in (out.depth, out.peak)), 0.001
    )
    yield small("greatest speed, m/s", out.speed.max(), 0.01)


def dam(lab, oblique, cell):
    """A grid, distances from the dam, each cell's share behind it, and a strip far from walls."""
    grid = lab.grid(140, 140 if oblique else 4, cell)
    s, across = grid.axes(lab.angle(oblique))
    strip = (abs(across) < 4 * cell) & (abs(s) < 62 * cell)
    return grid, s, np.clip(0.5 - s / grid.cell, 0, 1), strip


@both("ritter")
def ritter(lab, oblique):
    deep, cell = lab.pick(1, 10), lab.pick(1, 5)
    grid, s, behind, strip = dam(lab, oblique, cell)
    time = 28 * cell / (G * deep) ** 0.5
    out = lab.run(grid, terrain=0 * s, manning=SMOOTH, duration=time, initial_depth=deep * behind)
    s, depth, exact = s[strip], out.depth[strip], truth.ritter(s[strip] / time, deep)
    yield small("misfit, % of the change", misfit(depth, exact, exact - deep * (s < 0)), 10)
    yield near(
        "front at 2% depth, m", s[depth > 0.02 * deep].max(), s[exact > 0.02 * deep].max(), 0.12
    )


@both("stoker")
def stoker(lab, oblique):
    deep, cell = lab.pick(1, 10), lab.pick(1, 5)
    shallow = deep * lab.pick(0.05, 0.2)
    grid, s, behind, strip = dam(lab, oblique, cell)
    time, start = 36 * cell / (G * deep) ** 0.5, shallow + (deep - shallow) * behind
    out = lab.run(grid, terrain=0 * s, manning=SMOOTH, duration=time, initial_depth=start)
    s, depth, (bore, pace) = s[strip], out.depth[strip], truth.stoker(deep, shallow)
    exact = np.where(s < pace * time, np.maximum(truth.ritter(s / time, deep), bore), shallow)
    yield small("misfit, % of the change", misfit(depth, exact, exact - start[strip]), 8)
    yield near("bore's position, m", s[depth > (bore + shallow) / 2].max(), pace * time, 0.05)
    yield near("bore's peak depth, m", depth[s > 0.6 * pace * time].max(), bore, 0.1)


@both("dam-on-slope")
def dam_on_slope(lab, oblique):
    slope, manning, time = lab.pick(0.04, 0.06), lab.pick(0.02, 0.04), 18
    grid, s, behind, strip = dam(lab, oblique, 5)
    start = np.maximum(10 + slope * s, 0) * behind
    out = lab.run(
        grid,
        terrain=50 - slope * s,
        manning=manning,
        duration=time,
        initial_depth=start,
        hazard="DV",
    )
    fine = np.arange(-300, 350, 0.1) + 0.05
    exact, fastest = truth.release(
        fine, np.maximum(10 + slope * fine, 0) * (fine < 0), slope, manning, time
    )
    front = fine[exact > 0.1].max()
    s, depth, exact = s[strip], out.depth[strip], np.interp(s[strip], fine, exact)
    yield small("misfit, % of the change", misfit(depth, exact, exact - start[strip]), 10)
    yield near("front, m", s[depth > 0.1].max(), front, 0.1)
    yield near("greatest speed, m/s", out.speed[strip].max(), fastest, 0.25)


@case("hunter")
def hunter(lab):
    """A front that advances over a rough plain at a constant speed (Hunter and others, 2005)."""
    manning, speed, time = lab.pick(0.02, 0.05), lab.pick(0.6, 1), 3600
    grid, times = lab.grid(100, 4, 50), np.linspace(0, time, 721)

    def exact(x, t):
        return (7 / 3 * (manning * speed) ** 2 * np.maximum(speed * t - x + grid.cell / 2, 0)) ** (
            3 / 7
        )

    held = dict(edge="west", level=Series(times, exact(grid.cell / 2, times)))
    out = lab.run(grid, terrain=0 * grid.x, manning=manning, duration=time, level=[held])
    yield small("misfit, %", misfit(out.depth, exact(grid.x, time), exact(grid.x, time)), 6)


@case("thacker-curved", planar=False, limit=30)
@case("thacker-planar", planar=True, limit=15)
def thacker(lab, planar, limit):
    """Water sways in a bowl with no friction (Thacker, 1981). It is judged after 1.5 periods."""
    deep, cell, sway = lab.pick(2, 10), lab.pick(10, 50), lab.pick(0.2, 0.3)
    grid, radius = lab.grid(84, 84, cell), 30 * cell
    s, across = np.divide(grid.axes(lab.angle()), radius)
    squared = s**2 + across**2

    def exact(cosine):
        if planar:
            return deep * np.maximum(1 - (s - sway * cosine) ** 2 - across**2, 0)
        squeeze = (1 - sway**2) ** 0.5 / (1 - sway * cosine)
        return deep * np.maximum(squeeze - squared * squeeze**2, 0)

    time = 3 * np.pi * radius / ((2 if planar else 8) * G * deep) ** 0.5
    out = lab.run(
        grid, terrain=deep * squared, manning=SMOOTH, duration=time, initial_depth=exact(1)
    )
    yield small("misfit, % of the sway", misfit(out.depth, exact(-1), exact(-1) - exact(0)), limit)
