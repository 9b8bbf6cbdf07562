"""NODATA that dams water is refused, and filling it gives the flood of the whole terrain.

The oracle is a run on the terrain before it was damaged.
"""

import re
import shutil
from pathlib import Path

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Results, Series
from flood_scenarios import NODATA, read_raster
from local_cluster import program, run

GRID = Grid(130, 90, 10)
HOUR = 3600


class Land:
    """A valley with a river, at any angle. Water from the middle of one end floods the other."""

    def __init__(self, lab, water, angle):
        self.lab = lab
        self.along, self.across = GRID.axes(angle)
        self.bed = -0.001 * self.along + 0.012 * abs(self.across)
        self.bed -= np.clip(2.5 - abs(self.across) / 15, 0, 1.5)
        self.bed += 0.04 * np.sin(GRID.x / 23) * np.cos(GRID.y / 31)
        self.keys = {"manning": 0.03, "duration": HOUR / 2}
        sign = 1 if water == "river" else -1
        self.far = sign * self.along > 250
        if water == "river":
            x, y = GRID.width / 2 - 380 * np.cos(angle), GRID.height / 2 - 380 * np.sin(angle)
            self.keys["inflow"] = [{"x": x, "y": y, "radius": 20, "discharge": 80}]
        else:
            tide = Series([0, 300, HOUR], [-2, 0.8, 0.8])
            self.keys["level"] = [{"mask": self.along > 380, "level": tide}]

    def write(self, gaps=False):
        return self.lab.write(GRID, terrain=np.where(gaps, np.nan, self.bed), **self.keys)


def flood(scenario, *options):
    return run(program("polder-flood"), scenario, "--out", scenario.parent / "out", *options)


def paste(scenario, words, key):
    line = re.search(rf"terrain = \{{[^{{}}]*\b{key} = [^{{}}]*\}}", words)[0]
    scenario.write_text(re.sub(r"(?m)^terrain = (\{[^}]*\}|.*)", line, scenario.read_text()))


def mended(scenario):
    """Follows each refusal's advice to fill."""
    for refusals in range(3):
        outcome = flood(scenario)
        if outcome.status == 0:
            break
        paste(scenario, outcome.stderr, "fill")
    return Results(scenario.parent / "out", outcome), refusals


def strip(angle, width, offset):
    along, across = GRID.axes(angle)
    # So wide that it has a cell in each row or column.
    return abs(along - offset) < 5 * width * max(abs(np.cos(angle)), abs(np.sin(angle))), across


def damage(kind, land, pick, angle):
    at, width = pick(-100, 100), int(pick(1, 6))
    square = np.pi / 2 * round(angle / (np.pi / 2))
    if kind == "seam":
        return strip(square, width, at)[0]
    if kind == "oblique seam":
        return strip(angle + pick(-0.5, 0.5), width, at)[0]
    if kind == "partial seam":
        cells, across = strip(angle + pick(-0.3, 0.3), width, at)
        return cells & (abs(across) < pick(170, 300))
    if kind == "four tiles":
        return strip(0, width, at)[0] | strip(np.pi / 2, width, pick(250, 350))[0]
    if kind == "bridge":
        return strip(angle, width, at)[0] & (abs(land.across) < pick(45, 80))
    if kind == "tile":
        along, across = GRID.axes(square)
        return (abs(along - at / 2) < pick(90, 150)) & (abs(across) < pick(170, 300))
    ragged = 1 + 0.15 * np.sin(5 * np.arctan2(land.across, land.along - at) + pick(0, 6))
    return np.hypot((land.along - at) / pick(30, 120), land.across / pick(100, 250)) < ragged


KINDS = ["seam", "oblique seam", "partial seam", "four tiles", "bridge", "tile", "hole"]


@pytest.mark.parametrize("water", ["river", "sea"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_gap_across_a_valley_is_refused_and_then_filled(tmp_path, kind, water, seed):
    lab = Lab(tmp_path, f"{seed} {kind} {water}")
    angle = lab.pick(0, 2 * np.pi)
    land = Land(lab, water, angle)
    gaps = damage(kind, land, lab.pick, angle)
    whole = lab.run_file(land.write())
    scenario = land.write(gaps)

    words = flood(scenario).stderr
    x, y = map(float, re.search(r"NODATA at x = (\S+), y = (\S+) ", words).groups())
    assert gaps[(GRID.x == x) & (GRID.y == y)].item()
    assert "NODATA at" in flood(scenario, "--check").stderr

    filled, refusals = mended(scenario)
    wet = land.far & (whole.peak > 0.3)
    assert refusals and wet.sum() > 30
    assert abs(filled.peak - whole.peak)[wet].mean() < 0.3 * whole.peak[wet].mean()

    scenario = land.write(gaps)
    paste(scenario, words, "walls")
    assert not lab.run_file(scenario).peak[gaps].any()


def meant(kind, land, pick):
    if kind == "town":
        gaps = np.zeros(GRID.x.shape, bool)
        for _ in range(150):
            along, across = GRID.axes(pick(0, 3), (pick(0, GRID.width), pick(0, GRID.height)))
            house = (abs(along) < pick(6, 45)) & (abs(across) < pick(6, 12))
            if abs(land.across[house]).min(initial=99) > 60:
                gaps |= house
        return gaps
    if kind == "piers":
        return (abs(abs(abs(land.along) - 200) - 100) < 12) & (abs(land.across) < 6)
    if kind == "catchment":
        return abs(land.across) > 200 + 120 * np.sin(land.along / pick(20, 60))
    if kind == "hills":
        return land.bed + np.sin(GRID.x / pick(30, 90)) * np.sin(GRID.y / 50) > pick(2, 3)
    return land.along > 470 + 50 * np.sin(land.across / pick(15, 60))


@pytest.mark.parametrize("kind", ["town", "piers", "catchment", "hills", "coast"])
def test_buildings_and_coasts_stay_walls(tmp_path, kind, seed):
    lab = Lab(tmp_path, f"{seed} {kind}")
    for _ in range(4):
        land = Land(lab, "river", lab.pick(0, 2 * np.pi))
        gaps = meant(kind, land, lab.pick)
        scenario = land.write(gaps)
        outcome = flood(scenario, "--check")
        assert outcome.status == 0, outcome.stderr
        # Nor does filling the seams touch them.
        for options in [], ["--set", "terrain.fill=seams"]:
            outcome = flood(scenario, "--set", "duration=1", *options)
            assert outcome.status == 0, outcome.stderr
            assert np.array_equal(
                read_raster(scenario.parent / "out/final_depth.tif") == NODATA, gaps
            )


def test_a_box_says_which_walls_are_meant(tmp_path):
    lab = Lab(tmp_path)
    land = Land(lab, "sea", 0)
    land.keys["duration"] = 1
    quay, seam = (GRID.y == 705) & (GRID.x > 800), GRID.x == 405
    scenario = land.write(quay | seam)
    walls = "--set", "terrain.walls=[[790, 690, 1300, 720]]"
    assert "x = 405," in flood(scenario, *walls).stderr
    assert flood(scenario, *walls, "--set", "terrain.fill=seams").status == 0
    assert np.array_equal(read_raster(scenario.parent / "out/final_depth.tif") == NODATA, quay)


def test_all_shapes_refuse_and_fill_alike(tmp_path, start_job, seed):
    """The gaps lie on and across the borders between workers, and the roughness has them too."""
    lab, grid = Lab(tmp_path, str(seed)), Grid(600, 600, 10)
    plane = 0.002 * grid.x - 0.001 * grid.y
    seams = (abs(grid.y - 3000) < 10) | (abs(grid.axes(lab.pick(-0.7, 0.7))[0]) < 12)
    hole = np.hypot(grid.x - 1000, grid.y - 2000) < lab.pick(200, 400)
    holed = [np.where(seams | hole, np.nan, values) for values in (plane, 0.03 + plane / 1000)]
    scenario = lab.write(grid, terrain=holed[0], manning=holed[1], initial_level=20, duration=1)
    command = program("polder-flood"), scenario, "--out", tmp_path / "out"
    shapes = "--shape 2x1 --protect off", "--shape 3 --local 3"
    refused = start_job(shapes[1], *command).finish()
    assert refused.status == 1 and "thin seam" in refused.stderr

    command += "--set", 'terrain.fill=["seams", [500, 1500, 1500, 2500]]'
    digest = run(*command).digest
    assert all(start_job(shape, *command).finish().digest == digest for shape in shapes)
    ground = 20 - read_raster(tmp_path / "out/final_depth.tif")
    assert abs(ground - plane)[5:-5, 5:-5].max() < 0.02


def test_a_saved_forecast_with_a_seam_goes_on(tmp_path, start_job):
    """The archive is from commit 40150740. Never make it again. Its terrain also resamples."""
    shutil.unpack_archive(Path(__file__).parent / "seam-of-40150740.tar.xz", tmp_path)
    command = program("polder-flood"), "s.toml", "--out", "out"
    assert "thin seam" in run("env", "-C", tmp_path, *command[:2], "--check").stderr
    text = (tmp_path / "s.toml").read_text()
    (tmp_path / "s.toml").write_text(text.replace('"land.vrt"', '{file = "land.vrt", walls = []}'))
    job = start_job(
        "--shape 2 --accept-changed-program --accept-changed-inputs",
        *command,
        directory=tmp_path / "job",
        prefix=["env", "-C", tmp_path],
    )
    assert job.finish().digest and job.status()["resumed_from"] > 0
