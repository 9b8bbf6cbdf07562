"""Tides and small waves."""

import numpy as np

from flood_physics.cases import SMOOTH, case
from flood_physics.lab import Figure, Series, near
from flood_physics.truth import G


def harmonic(series, period, start):
    """The complex amplitude over one period. A wave that comes later has a smaller angle."""
    times = start + period * np.arange(200) / 200
    return 2 * np.mean(np.interp(times, *series) * np.exp(-2j * np.pi * times / period))


def wave_figures(ratio, loss, degrees):
    yield near("amplitude, share", abs(ratio), 1, loss)
    yield Figure("phase, degrees", np.degrees(np.angle(ratio)), 0, -degrees, degrees)


@case("tide")
def tide(lab):
    """A small tide stands in a closed channel, which about doubles it."""
    deep, period, turn = lab.pick(8, 20), 44712, lab.pick(0.9, 1.1)
    number = 2 * np.pi / period / (G * deep) ** 0.5
    grid, times = lab.grid(100, 4, turn / number / 100), np.linspace(0, 3 * period, 601)
    shape = 0.02 * np.cos(number * (grid.width - grid.x))
    out = lab.run(
        grid,
        terrain=0 * shape - deep,
        manning=SMOOTH,
        duration=3 * period,
        gauge_every=period / 72,
        initial_depth=deep + shape,
        level=[
            dict(edge="west", level=Series(times, shape[0, 0] * np.cos(2 * np.pi * times / period)))
        ],
        gauge=[dict(name="head", x=grid.x[0, -1], y=grid.y[1, 0])],
    )
    yield from wave_figures(harmonic(out.gauge("head"), period, 2 * period) / shape[0, -1], 0.03, 2)


@case("wave")
def wave(lab):
    """A small wave, 60 cells long, runs two wavelengths."""
    deep, cell = lab.pick(5, 20), lab.pick(20, 100)
    grid, period = lab.grid(300, 4, cell), 60 * cell / (G * deep) ** 0.5
    times = np.linspace(0, 6 * period, 601)
    out = lab.run(
        grid,
        terrain=0 * grid.x - deep,
        manning=SMOOTH,
        duration=5.5 * period,
        gauge_every=period / 40,
        initial_level=0,
        level=[
            dict(
                edge="west", level=Series(times, 0.002 * deep * np.sin(2 * np.pi * times / period))
            )
        ],
        gauge=[
            dict(name=name, x=x * cell, y=1.6 * cell)
            for name, x in (("near", 10.6), ("far", 130.6))
        ],
    )
    first, last = (harmonic(out.gauge(name), period, 4.4 * period) for name in ("near", "far"))
    yield from wave_figures(last / first, 0.1, 6)


@case("seiche-oblique")
def seiche(lab):
    """Two crossing waves, some 60 cells long, stand in a closed basin for three periods."""
    deep, grid = lab.pick(5, 20), lab.grid(lab.pick(36, 44), lab.pick(44, 70), 50)
    shape = (
        0.002 * deep * np.cos(np.pi * grid.x / grid.width) * np.cos(np.pi * grid.y / grid.height)
    )
    period = 2 / np.hypot(1 / grid.width, 1 / grid.height) / (G * deep) ** 0.5
    out = lab.run(
        grid,
        terrain=0 * shape - deep,
        manning=SMOOTH,
        duration=3 * period,
        gauge_every=period / 40,
        initial_depth=deep + shape,
        gauge=[dict(name="corner", x=grid.x[0, 0], y=grid.y[0, 0])],
    )
    yield from wave_figures(harmonic(out.gauge("corner"), period, 2 * period) / shape[0, 0], 0.1, 6)
