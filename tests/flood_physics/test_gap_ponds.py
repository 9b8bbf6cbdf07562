"""NODATA is refused for the water that it holds back, whatever it looks like.

The oracle fills all hollows of the whole terrain, before and after it was damaged, and compares.
"""

import heapq
import re

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Results
from local_cluster import program, run

LEAST_RISE, LEAST_VOLUME = 0.5, 2000
HOURS = 6 * 3600


def brim(bed):
    """The level from which water leaves each cell by the east edge. NaN is a wall."""
    level = np.pad(np.where(np.isnan(bed), np.nan, np.inf), 1, constant_values=np.nan)
    ground = np.pad(bed, 1).tolist()
    last = bed.shape[1]
    shore = [(z, row + 1, last) for row, z in enumerate(bed[:, -1]) if not np.isnan(z)]
    heapq.heapify(shore)
    while shore:
        z, row, column = heapq.heappop(shore)
        if level[row, column] == np.inf:
            level[row, column] = z
            for y, x in (row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1):
                if level[y, x] == np.inf:
                    heapq.heappush(shore, (max(z, ground[y][x]), y, x))
    return level[1:-1, 1:-1]


class Valley:
    """It winds down to the east edge, with a channel in its floor."""

    def __init__(self, pick):
        self.pick = pick
        self.grid = grid = Grid(130, 90, pick(5, 11) // 5 * 5)
        self.fall, self.half_width = pick(0.001, 0.004), pick(15, 30)
        self.bend = pick(-0.15, 0.15) * grid.height, pick(0.15, 0.4) * grid.width
        self.aside = grid.y - self.middle(grid.x)
        self.bed = self.fall * (grid.width - grid.x) + pick(0.005, 0.04) * abs(self.aside)
        self.bed -= pick(1.5, 3) * np.clip((self.half_width - abs(self.aside)) / 10, 0, 1)
        self.bed += pick(0, 0.1) * np.sin(grid.x / pick(8, 30)) * np.cos(grid.y / pick(8, 30))

    def middle(self, x):
        return self.grid.height / 2 + self.bend[0] * np.sin(x / self.bend[1])

    def block(self, x, y, angle, length, width):
        along, across = self.grid.axes(angle, (x, y))
        return (abs(along) < length / 2) & (abs(across) < width / 2)

    def town(self):
        pick, grid = self.pick, self.grid
        gaps = np.zeros(grid.x.shape, bool)
        for _ in range(int(grid.width * grid.height / 12_000)):
            place = pick(0, grid.width), pick(0, grid.height), pick(0, 3)
            house = self.block(*place, pick(12, 70), pick(12, 25))
            if abs(self.aside[house]).min(initial=99) > self.half_width + 15:
                gaps |= house
        return gaps

    def outline(self):
        wave = np.sin(self.grid.x / self.pick(60, 150))
        return abs(self.aside) > self.grid.height * (0.35 + 0.06 * wave)

    def hole(self):
        """A house, a bridge or a blot, in the channel or beside it."""
        pick, x = self.pick, self.pick(0.45, 0.8) * self.grid.width
        y = self.middle(x) + pick(-1, 1) ** 3 * 70
        if pick(0, 1) < 0.6:
            return self.block(x, y, pick(-0.4, 0.4), pick(20, 40), pick(20, 130))
        along, across = self.grid.x - x, self.grid.y - y
        ragged = 1 + 0.15 * np.sin(5 * np.arctan2(across, along) + pick(0, 6))
        return np.hypot(along / pick(20, 60), across / pick(20, 120)) < ragged

    def water(self, kind):
        storm, low = [{"rate": 30}], self.bed[:, -1].min()
        source = {"x": 25, "y": self.middle(25), "discharge": 50}
        return {
            "rain above a sea": {"rain": storm, "level": [{"edge": "east", "level": low + 0.1}]},
            "rain": {"rain": storm, "outflow": [{"edge": "east", "slope": self.fall}]},
            "surge": {"level": [{"edge": "east", "level": low + 7}]},
            "river": {"inflow": [source]},
        }[kind]

    def held(self, gaps, rise):
        """The volume that the gaps add to the ponds, where they add at least that depth."""
        more = brim(np.where(gaps, np.nan, self.bed)) - brim(self.bed)
        return more[np.isfinite(more) & (more >= rise)].sum() * self.grid.cell**2


def check(lab, grid, **keys):
    scenario = lab.write(grid, manning=0.03, **{"duration": HOURS} | keys)
    return run(program("polder-flood"), scenario, "--check")


@pytest.mark.parametrize("water", ["rain above a sea", "rain", "surge", "river"])
@pytest.mark.parametrize("around", ["nothing", "town", "town and outline"])
def test_the_water_held_back_decides(tmp_path, around, water, seed):
    lab = Lab(tmp_path, f"{seed} {around} {water}")
    wanted = {True: 2, False: 2}
    while any(wanted.values()):
        land = Valley(lab.pick)
        hole = land.hole()
        gaps = hole | ("town" in around and land.town()) | ("outline" in around and land.outline())
        # The oracle knows the ground under the gaps, so the model has some room on each side.
        is_dam = land.held(hole, 1.5 * LEAST_RISE) > 2 * LEAST_VOLUME
        if not wanted[is_dam] or (not is_dam and land.held(gaps, 0.2) > LEAST_VOLUME / 2):
            continue
        wanted[is_dam] -= 1
        terrain = np.where(gaps, np.nan, land.bed)
        outcome = check(lab, land.grid, terrain=terrain, **land.water(water))
        assert outcome.status == is_dam, outcome.stderr
        if is_dam:
            x, y = map(
                float, re.search(r"NODATA at x = (\S+), y = (\S+) ", outcome.stderr).groups()
            )
            assert gaps[(land.grid.x == x) & (land.grid.y == y)].item()


GRID = Grid(130, 90, 10)
VALLEY = 10 - 0.002 * GRID.x + 0.02 * abs(GRID.y - 455)
BLOT = np.hypot((GRID.x - 800) / 40, (GRID.y - 455) / 120) < 1


@pytest.mark.parametrize(
    "keys, is_refused",
    [
        ({"rain": [{"rate": 30}]}, True),
        ({"rain": [{"rate": 0.1}]}, False),
        ({"rain": [{"rate": 30}], "duration": 120}, False),
        ({"rain": [{"rate": 30, "box": [1200, 400, 1300, 500]}], "duration": 600}, False),
        ({"level": [{"edge": "east", "level": 10}]}, True),
        ({"level": [{"edge": "east", "level": 6}]}, False),
        ({"inflow": [{"x": 25, "y": 455, "discharge": 5}]}, True),
        ({"inflow": [{"x": 25, "y": 455, "discharge": 0.01}]}, False),
        ({"initial_depth": 2.0 * (GRID.x < 100)}, True),
    ],
)
def test_a_dam_counts_only_if_the_forecast_can_fill_it(tmp_path, keys, is_refused):
    outcome = check(Lab(tmp_path), GRID, terrain=np.where(BLOT, np.nan, VALLEY), **keys)
    assert outcome.status == is_refused, outcome.stderr
    assert ("closes a valley" in outcome.stderr) == is_refused


def test_rain_counts_as_far_as_it_arrives_in_time(tmp_path, seed):
    """The oracle is the forecast itself, with the gap stated as a wall."""
    lab, grid = Lab(tmp_path, str(seed)), Grid(90, 70, 10)
    pick, wanted = lab.pick, {True: 2, False: 2}
    blot = np.hypot((grid.x - 650) / 40, (grid.y - 355) / 150) < 1
    behind = (grid.x > 300) & (grid.x < 650) & (abs(grid.y - 355) < 150)
    while any(wanted.values()):
        bed = 30 - pick(0.003, 0.02) * grid.x + pick(0.02, 0.06) * abs(grid.y - 355)
        bed += pick(0, 0.4) * np.sin(grid.x / pick(8, 30)) * np.cos(grid.y / pick(8, 30))
        terrain = np.where(blot, np.nan, bed)
        keys = {"duration": round(pick(600, 2400)), "rain": [{"rate": 25 * 2 ** pick(0, 3)}]}
        level = {"level": [{"edge": "east", "level": bed.min() - 3}]}
        whole = lab.run(grid, terrain=bed, manning=0.03, **keys, **level).depth
        meant = lab.write(grid, terrain=terrain, manning=0.03, **keys, **level)
        out = meant.parent / "out"
        outcome = run(program("polder-flood"), meant, "--out", out, "--set", "terrain.walls=all")
        more = (Results(out, outcome).depth - whole)[behind & ~blot]
        is_dam = more[more >= LEAST_RISE].sum() * grid.cell**2 > 1.2 * LEAST_VOLUME
        is_puddle = more[more > 0].sum() * grid.cell**2 < LEAST_VOLUME / 4
        if (is_dam or is_puddle) and wanted[is_dam]:
            wanted[is_dam] -= 1
            outcome = run(program("polder-flood"), meant, "--check")
            assert outcome.status == is_dam, (keys, outcome.stderr)


def test_a_ragged_band_from_edge_to_edge_dams_rain(tmp_path):
    band = abs(GRID.x - 700 - 60 * np.sin(GRID.y / 45)) < 110 + 30 * np.sin(GRID.y / 17)
    outcome = check(
        Lab(tmp_path), GRID, terrain=np.where(band, np.nan, VALLEY), rain=[{"rate": 30}]
    )
    assert "closes a valley" in outcome.stderr


def test_a_courtyard_is_no_pond(tmp_path):
    ring = np.maximum(abs(GRID.x - 600), abs(GRID.y - 450))
    terrain = np.where((ring > 50) & (ring < 70), np.nan, 0.0001 * GRID.x)
    outcome = check(Lab(tmp_path), GRID, terrain=terrain, level=[{"edge": "west", "level": 3}])
    assert outcome.status == 0, outcome.stderr
