"""Wind, pressure, Coriolis and open edges against their closed forms."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Grids, Lab, Series, check, conserved, near, small

G, AIR, SEA, EARTH_TURN = 9.81, 1.225, 1025, 7.292115e-5
EDGES = ("north", "south", "west", "east")


@pytest.fixture
def lab(tmp_path, seed):
    return Lab(tmp_path, str(seed))


def eased(times, until):
    """From 0 to 1 so gently that no seiche is left."""
    share = np.minimum(np.asarray(times) / until, 1)
    return share - np.sin(2 * np.pi * share) / (2 * np.pi)


def misfit(found, truth):
    return np.nanmax(np.abs(found - truth)) / np.nanmax(np.abs(truth))


@pytest.mark.parametrize("speed, drag", [(20, 0.002), (12, None), (35, None)])
def test_wind_tilts_a_round_lake(lab, speed, drag):
    grid, depth, whence = Grid(40, 40, 100), lab.pick(3, 8), lab.pick(0, 360)
    along, across = grid.axes(np.radians(270 - whence))
    lake = np.where(np.hypot(along, across) < 1950, 0, np.nan)
    times = np.arange(0, 12_001, 100)
    wind = {"speed": Series(times, speed * eased(times, 10_000)), "direction": whence}
    out = lab.run(
        grid,
        terrain=lake,
        manning=0.025,
        initial_level=depth,
        duration=12_000,
        wind=[wind | ({"drag": drag} if drag else {})],
    )
    stress = AIR / SEA * (drag or min(0.75 + 0.067 * speed, 2.5) / 1000) * speed**2
    truth = np.sqrt(depth**2 + 2 * stress / G * along) + lake
    truth -= np.nanmean(truth)
    check([small("misfit", misfit(out.depth - depth, truth), 0.02), conserved(out)])


def test_the_sea_rises_under_a_low(lab):
    grid, drop = Grid(60, 50, 1000), lab.pick(20, 60)
    low = -drop * np.exp(-np.hypot(*grid.axes(0, (lab.pick(15e3, 45e3), 20e3))) ** 2 / 15e3**2)
    times = np.arange(0, 60_001, 2000)
    pressure = [
        {"pressure": Grids(times, 1013.25 + eased(times, 40_000)[:, None, None] * low, "hPa")}
    ]
    truth = -100 * low / (SEA * G)
    bed = -100 + grid.x / 1000
    sea = dict(terrain=bed, manning=0.025, initial_level=0, duration=60_000, pressure=pressure)
    closed = lab.run(grid, **sea)
    figures = [small("closed", misfit(closed.depth + bed, truth - truth.mean()), 0.01)]
    for is_open in (False, True):
        level = {"level": 0, "open": is_open, "reference_pressure": 1013.25}
        out = lab.run(grid, **sea, level=[level | {"edge": edge} for edge in EDGES])
        figures += [small(f"open {is_open}", misfit(out.depth + bed, truth), 0.01), conserved(out)]
    check([*figures, conserved(closed)])


@pytest.mark.parametrize("latitude", [55, -40])
def test_a_kelvin_wave_keeps_to_its_coast(lab, latitude):
    grid, depth, seconds = Grid(300, 50, 10_000), lab.pick(20, 40), 90_000
    speed = np.sqrt(G * depth)
    radius = speed / (2 * EARTH_TURN * abs(np.sin(np.radians(latitude))))
    # A hump at rest parts into a wave along each coast. That on the south coast runs east if the
    # north pole is nearer.
    way = np.sign(latitude)
    x = way * (grid.x - grid.width / 2) + 900e3
    hump = 0.05 * np.exp(-((x / 200e3) ** 2) - grid.y / radius)
    out = lab.run(
        grid,
        terrain=0 * x,
        manning=1e-4,
        initial_depth=depth + hump,
        duration=seconds,
        coriolis={"latitude": latitude},
    )
    rise = out.depth - depth
    crest = rise[-1].argmax()
    near_coast = grid.y[:, 0] < 1.5 * radius
    decay = np.polyfit(grid.y[near_coast, 0], np.log(rise[near_coast, crest]), 1)[0]
    check(
        [
            near("speed", x[-1, crest] / seconds, speed, 0.02),
            near("Rossby radius", -1 / decay, radius, 0.05),
            conserved(out),
        ]
    )


@pytest.mark.parametrize("edge", EDGES)
@pytest.mark.parametrize("width", [5, 20])
def test_a_wave_leaves_by_an_open_edge(lab, edge, width):
    runs_east = edge in ("west", "east")
    grid, depth = Grid(*((200, 3) if runs_east else (3, 200)), 50), lab.pick(3, 30)
    along = grid.axes(0)[0 if runs_east else 1]
    out = lab.run(
        grid,
        terrain=0 * along,
        manning=1e-4,
        initial_depth=depth * (1 + 0.02 * np.exp(-((along / (50 * width)) ** 2))),
        duration=1.9 * 10_000 / np.sqrt(G * depth),
        level=[{"edge": edge, "level": depth, "open": True}],
    )
    check([small("reflected", np.abs(out.depth / depth - 1).max() / 0.01, 0.02), conserved(out)])


def test_a_ring_of_waves_leaves_by_four_open_edges(lab):
    grid, depth = Grid(120, 120, 50), lab.pick(3, 30)
    hump = 0.1 * np.exp(-np.hypot(*grid.axes(0)) ** 2 / 300**2)
    out = lab.run(
        grid,
        terrain=0 * hump,
        manning=1e-4,
        initial_depth=depth + hump,
        duration=5500 / np.sqrt(G * depth),
        level=[{"edge": edge, "level": depth, "open": True} for edge in EDGES],
    )
    energy = 2 * ((out.depth - depth) ** 2).sum() / (hump**2).sum()
    check([small("energy left", energy, 0.02), conserved(out)])


def test_a_coast_behind_an_open_edge_gets_the_tide(lab):
    grid, depth, times = Grid(100, 2, 100), lab.pick(10, 30), np.arange(0, 20_001, 50)
    tide = 0.1 * np.sin(times / 1500)
    out = lab.run(
        grid,
        terrain=0 * grid.x - depth,
        manning=1e-4,
        initial_level=0,
        duration=20_000,
        gauge_every=50,
        level=[{"edge": "west", "level": Series(times, tide), "open": True}],
        gauge=[{"name": "coast", "x": 9950, "y": 50}],
    )
    truth = np.interp(times - 9950 / np.sqrt(G * depth), times, tide)
    check([small("misfit", misfit(out.gauge("coast").values, truth), 0.02), conserved(out)])


def test_a_surge_over_a_deep_open_edge_needs_no_shorter_steps(lab):
    grid, times = Grid(120, 40, 200), np.arange(0, 12_001, 100)
    beach = np.maximum(-5, (grid.x - 22_000) / 400)
    bed = beach - 600 * np.exp(-((grid.x / 1500) ** 2)) * (1 + 0.3 * np.sin(grid.y / 900))
    sea = dict(
        terrain=bed,
        manning=0.02,
        initial_level=0,
        duration=12_000,
        coriolis={"latitude": 55},
        wind=[{"speed": Series(times, 25 * eased(times, 3000)), "direction": lab.pick(230, 310)}],
        level=[{"edge": "west", "level": Series(times, 0.5 * np.sin(times / 1500)), "open": True}],
    )
    local, common = lab.run(grid, **sea), lab.run(grid, **sea, time_step=1.45)
    peaks = [np.where(bed < -0.5, out.peak + bed, np.nan) for out in (local, common)]
    steps = local.steps / common.steps
    check([small("peaks", misfit(*peaks), 0.02), small("steps", steps, 0.3), conserved(local)])


def test_a_gale_on_a_film_stays_slow(lab):
    grid = Grid(60, 20, 10)
    out = lab.run(
        grid,
        terrain=grid.x / 1000 + np.random.default_rng(1).uniform(0, 0.05, grid.x.shape),
        manning=0.02,
        duration=3000,
        hazard="DV",
        rain=[{"rate": 30}],
        wind=[{"speed": 50, "direction": lab.pick(0, 360)}],
    )
    check([small("speed", out.speed.max(), 1.5), conserved(out)])
