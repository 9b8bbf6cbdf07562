"""--check finds what a run would find, all at once, and tells what the run will take."""

import re
import shutil
from pathlib import Path

import numpy as np
import pytest

from flood_scenarios import NODATA, NORTH, WEST, read_table, write_raster
from local_cluster import program, run
from small_flood import GROUND, INFLOW, Folder, gauge

EXAMPLE = Path(__file__).parents[2] / "examples/storm-surge"


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def check(path, *arguments):
    return run(program("polder-flood"), path / "scenario.toml", "--check", *arguments)


def steps_in(text):
    return int(re.findall(r"steps +(?:about )?([\d,]+)", text)[0].replace(",", ""))


def test_mistakes_in_keys_rows_and_cells_come_together(folder):
    write_raster(folder.path / "n.tif", np.where(GROUND == GROUND[7, 11], -3, 0.04))
    write_raster(folder.path / "water.tif", np.where(GROUND == GROUND[5, 5], -1, 0))
    (folder.path / "live.csv").write_text("0,1\n30,1\n")
    sections = INFLOW.replace("= 50\n", '= { file = "live.csv", live = true }\n')
    sections += gauge(x=WEST + 95, y=NORTH - 25)
    folder.run(sections, manning='"n.tif"', initial_depth='"water.tif"', hazzard='"UK"')
    result = check(folder.path)
    expected = ["scenario.toml:6: unknown", "live.csv:2", "n.tif: the", "water.tif: the", "NODATA"]
    lines = result.stderr.splitlines()
    assert result.status == 1 and len(lines) == len(expected), result.stderr
    assert all(part in line for part, line in zip(expected, lines)), result.stderr


def test_a_job_tells_of_mistakes_without_ranks_or_supersteps(folder, start_job):
    folder.run(manning=25, gauge_every=-1)
    forecast = program("polder-flood"), folder.path / "scenario.toml", "--out", folder.out
    result = start_job("--shape 2", *forecast).finish()
    assert result.status == 1 and "rank" not in result.stderr.replace(str(folder.path), "")
    assert re.search(r"failed: \S*scenario.toml:2: .*\n\S*scenario.toml:4: ", result.stderr)


def test_a_pit_in_a_lake_limits_the_step(folder):
    ground = np.full((300, 40), -4.0)
    ground[281, 13], ground[0, :5] = -9, NODATA
    write_raster(folder.path / "dem.tif", ground)
    actual = folder.run("", initial_level=0, duration=300, gauge_every=None).stdout
    shutil.rmtree(folder.out)
    report = check(folder.path, "--out", folder.out).stdout
    assert "40 by 300 of 10 m. 11,995 have ground, and 11,995 are wet" in report
    assert f"water 9 m deep at x = {WEST + 135:.0f}, y = {NORTH - 2815:.0f}" in report
    assert steps_in(report) == pytest.approx(steps_in(actual), rel=0.03)
    assert not folder.out.exists()
    assert "time_step is unstable" in check(folder.path, "--set", "time_step=1").stderr


def test_the_demo_breaks_its_levee_only_when_the_surge_meets_the_flood(tmp_path):
    example = shutil.copytree(EXAMPLE, tmp_path / "example")
    assert run(example / "make_estuary.py", 3).status == 0

    def forecast(*arguments):
        out = tmp_path / "out"
        result = run(program("polder-flood"), example / "scenario.toml", "--out", out, *arguments)
        assert result.status == 0, result.stderr
        warned = [row["gauge"] for row in read_table(out / "warnings.csv")]
        return steps_in(result.stdout), "Market square" in warned

    steps, is_flooded = forecast()
    assert is_flooded and steps_in(check(example).stdout) == pytest.approx(steps, rel=0.2)
    assert not forecast("--set", "inflow.discharge=300")[1]
    assert not forecast("--set", "wind.factor=0", "--set", "pressure.factor=0")[1]


def test_a_flood_that_has_yet_to_spread_has_done_less_work_than_time(tmp_path, start_job):
    write_raster(tmp_path / "dem.tif", np.zeros((500, 500)))
    keys = 'terrain = "dem.tif"\nmanning = 0.04\nduration = 100000\ntime_step = 0.01\n'
    (tmp_path / "scenario.toml").write_text(keys + INFLOW)
    forecast = program("polder-flood"), tmp_path / "scenario.toml", "--out", tmp_path / "out"
    job = start_job("--shape 2x1 --local 2 --protect off", *forecast)

    def allows_for_it(status):
        done = status["fraction_done"]
        return done and done < 0.3 * status["progress"]["now"] / 100_000

    assert job.wait_for(allows_for_it, "a share of the work")["seconds_left"] > 0
