"""Where no formula gives the answer, peaks are held against those of a far shorter time step.

A rule that saves steps can pass all cases that have a formula, and still ring in these.
"""

import shutil
import sys
from pathlib import Path

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from flood_physics.lab import Grid, Lab, Series, check, small
from local_cluster import run


@pytest.fixture
def lab(tmp_path, seed, request):
    return Lab(tmp_path, f"{seed} {request.node.name}")


def steep_waves(lab):
    """Waves of 80 cells' length and of 280, whose heights are a tenth of the depth together."""
    grid = Grid(160, 160, 10)
    x, y = grid.x / 10 + lab.pick(0, 999), grid.y / 10 + lab.pick(0, 999)
    bed = -6 + 2 * np.sin(x / 29) * np.sin(y / 23) + 0.3 * np.sin(x / 7) * np.sin(y / 9)
    level = 0.5 * np.sin(x / 45) * np.sin(y / 51) + 0.15 * np.sin(x / 13) * np.sin(y / 17)
    return grid, dict(terrain=bed, initial_depth=level - bed, manning=0.02, duration=600)


def tide_through_gap(lab):
    """It fills a lagoon, past a pier."""
    grid = Grid(120, 80, 20)
    aside = abs(grid.y - lab.pick(600, 1000))
    bed = -8 + grid.x / 600 + 0.3 * np.sin(grid.x / 90) * np.sin(grid.y / 70)
    bed[(abs(grid.x - 1000) < 40) & (aside > lab.pick(60, 140))] = 5
    bed[(abs(grid.x - 1300) < 40) & (aside < 40)] = 5
    times = np.arange(0, 3001, 20)
    tide = Series(times, 0.75 - 0.75 * np.cos(times * 2 * np.pi / 4000))
    level = [dict(edge="west", level=tide)]
    return grid, dict(terrain=bed, initial_level=0, manning=0.025, duration=3000, level=level)


def drawn_coast(lab):
    """A shelf with banks, islands and a beach, under a tide that may be as quick as a seiche."""
    grid, draw = Grid(110, 70, 25), np.random.default_rng(int(lab.pick(0, 1e9)))
    relief = gaussian_filter(draw.standard_normal(grid.x.shape), lab.pick(2, 8))
    deepest = lab.pick(6, 25)
    bed = deepest * (grid.x / 2400 - 1 + lab.pick(0.05, 0.25) * relief / relief.std())
    bed[:, :3] = np.minimum(bed[:, :3], -2)
    times = np.arange(0, 2401, 10)
    swing = lab.pick(0.2, 1) * (1 - np.cos(times * 2 * np.pi / lab.pick(1500, 6000)))
    level = [dict(edge="west", level=Series(times, swing))]
    manning = lab.pick(0.02, 0.04)
    return grid, dict(terrain=bed, initial_level=0, manning=manning, duration=2400, level=level)


def wide_sound(lab):
    """A weak tide runs far up a rough sound, on large cells. Friction sets its height."""
    grid = Grid(150, 24, lab.pick(200, 600))
    bed = -lab.pick(8, 14) + np.sin(grid.x / 4000) * np.sin(grid.y / 2500)
    times = np.arange(0, 50001, 100)
    tide = Series(times, lab.pick(0.03, 0.15) * (1 - np.cos(times * 2 * np.pi / 44700)))
    level, manning = [dict(edge="west", level=tide)], lab.pick(0.02, 0.06)
    return grid, dict(terrain=bed, initial_level=0, manning=manning, duration=50000, level=level)


def quiet_lake(lab):
    """It sloshes by a few centimetres around an island, while a river comes in and it rains."""
    grid = Grid(120, 90, 25)
    rim = np.hypot(grid.x / 1500 - 1, grid.y / 1125 - 1)
    island = np.exp(-((np.hypot(grid.x - lab.pick(900, 2100), grid.y - 1000) / 150) ** 2))
    bed = lab.pick(10, 30) * (rim**4 - 0.8 + island)
    level = lab.pick(0.02, 0.15) * np.cos(grid.x / lab.pick(150, 900))
    inflow = [dict(x=300, y=1125, radius=50, discharge=lab.pick(20, 200))]
    depth = np.maximum(level - bed, 0)
    keys = dict(manning=0.03, duration=1800, inflow=inflow, rain=[dict(rate=20)])
    return grid, dict(terrain=bed, initial_depth=depth, **keys)


def write_storm_surge(folder):
    shutil.copytree(Path(__file__).parents[2] / "examples/storm-surge", folder)
    assert run(sys.executable, folder / "make_estuary.py", 4).status == 0
    return folder / "scenario.toml"


def differences(chosen, fine, typical, worst):
    change = abs(chosen.peak - fine.peak)[fine.peak > 0.1]
    check(
        [small("RMS", np.sqrt(np.mean(change**2)), typical), small("worst", change.max(), worst)]
    )


@pytest.mark.parametrize(
    "make, typical, worst",
    [(steep_waves, 0.008, 0.07), (tide_through_gap, 0.0004, 0.002), (drawn_coast, 0.002, 0.02)],
)
def test_open_water(lab, make, typical, worst):
    grid, scenario = make(lab)
    chosen = lab.run(grid, **scenario)
    fine = lab.run(grid, **scenario, time_step=scenario["duration"] / chosen.steps / 4)
    differences(chosen, fine, typical, worst)


def test_the_storm_surge_example(tmp_path):
    lab, scenario = Lab(tmp_path), write_storm_surge(tmp_path / "example")
    chosen = lab.run_file(scenario)
    scenario.write_text(f"time_step = {32400 / chosen.steps / 4}\n" + scenario.read_text())
    differences(chosen, lab.run_file(scenario), 0.001, 0.03)
