"""Grids of rain that are replaced while a forecast runs."""

import re
import shutil

import numpy as np
import pytest
import xarray

from flood_scenarios import NORTH, WEST, final_balance, write_raster
from local_cluster import program, run, wait_until

DURATION, PERIOD = 60_000, 1000


def scenario(folder, name, keys=""):
    write_raster(folder / "dem.tif", np.random.default_rng(2).random((40, 40)))
    (folder / "scenario.toml").write_text(
        f"""
        terrain = "dem.tif"
        manning = 0.04
        duration = {DURATION}
        gauge_every = {PERIOD}
        rain = [{{rate = {{file = "{name}", live = true}}}}]
        outflow = [{{edge = "east"}}]
        {keys}
        """
    )
    return folder / "scenario.toml"


def put(path, rate, first=0, end=DURATION):
    """`rate` in the west half, and twice that in the east."""
    times = np.arange(first, end, PERIOD)
    axes = {"time": ("time", times, {"units": "s"}), "y": [NORTH, NORTH - 400]}
    axes["x"] = [WEST + 100, WEST + 300]
    values = np.tile([rate, 2.0 * rate], (len(times), 2, 1))
    data = xarray.Dataset({"rain": (tuple(axes), values, {"units": "mm/h"})}, axes)
    if path.suffix == ".zarr":
        shutil.rmtree(path, ignore_errors=True)
        data.to_zarr(path)
    else:
        data.to_netcdf(path, engine="scipy")


@pytest.mark.parametrize("name, keys", [("radar.nc", ""), ("radar.zarr", "time_step = 1")])
def test_newer_grids_are_taken_through_a_crash_and_can_be_repeated(tmp_path, start_job, name, keys):
    path, radar, out = scenario(tmp_path, name, keys), tmp_path / name, tmp_path / "out"
    put(radar, 10)
    arguments = program("polder-flood"), path, "--exchange-every", 12, "--out", out
    job = start_job("--shape 2x3 --local 6 --spares 1", *arguments)

    def wait_for(condition, what):
        wait_until(lambda: job.launcher.poll() is not None or condition(), what)
        assert condition(), f"the job ended before {what}\n{job.stderr}"

    def offer(answer, *rain):
        with job.held():
            answers = job.stderr.count(answer)
            put(radar, *rain)
        wait_for(lambda: job.stderr.count(answer) > answers, answer)

    wait_for((out / "balance.csv").exists, "the first row")
    offer("has no value", np.nan)
    offer(f"took the new {name}", 20)
    job.crash_in_pod(0)
    offer(f"took the new {name}", 50, 55_500, 58_500)
    result = job.finish()
    assert result.status == 0 and job.status()["pods"][0]["rollbacks"] > 0

    first, second = map(float, re.findall(r"at (\S+) s, took", result.stderr))
    assert second < 55_500
    fallen = 10 * first + 20 * (DURATION - first - 3000) + 50 * 3000
    assert final_balance(out)["rain"] == pytest.approx(1.5 * fallen / 3.6e6 * 400**2, rel=3e-4)
    put(radar, 99)
    again = "--repeat", out / "forcing_used.csv", "--out", tmp_path / "again"
    assert run(program("polder-flood-serial"), path, *again).digest == result.digest


def start_held(start_job, path, change):
    """Starts a job, and makes a change once it runs."""
    out = path.with_name("out")
    job = start_job(
        "--shape 2x3 --local 6", program("polder-flood"), path, "--exchange-every", 12, "--out", out
    )
    wait_until((out / "balance.csv").exists, "the first row")
    with job.held():
        change()
    return job


def fallen_depth(out):
    """In mm, in the west half."""
    return final_balance(out)["rain"] / 1.5 / 400**2 * 1000


def test_a_gap_in_a_later_version_leaves_the_older_rain(tmp_path, start_job):
    path, radar = scenario(tmp_path, "radar.nc"), tmp_path / "radar.nc"
    path.write_text(path.read_text().replace("live = true", 'live = true, gaps = "dry"'))
    put(radar, 3.6)
    put(tmp_path / "newer.nc", 7.2)
    newer = xarray.load_dataset(tmp_path / "newer.nc").isel(time=[50, 51, 52, 57, 58, 59])
    job = start_held(start_job, path, lambda: newer.to_netcdf(radar, engine="scipy"))
    assert job.finish().status == 0
    assert fallen_depth(tmp_path / "out") == pytest.approx(66, rel=1e-3)


def test_a_chunk_that_is_overwritten_in_place_is_taken(tmp_path, start_job):
    path, radar = scenario(tmp_path, "radar.zarr"), tmp_path / "radar.zarr"
    put(radar, 3.6)
    put(tmp_path / "newer.zarr", 7.2)
    chunks = tmp_path / "newer.zarr/rain/0.0.0", radar / "rain/0.0.0"
    result = start_held(start_job, path, lambda: shutil.copyfile(*chunks)).finish()
    [taken] = map(float, re.findall(r"at (\S+) s, took", result.stderr))
    assert fallen_depth(tmp_path / "out") == pytest.approx(120 - taken / 1000, rel=1e-3)


def test_a_store_must_stand_for_a_period_also_when_other_news_ends_one(tmp_path, start_job):
    """A look reads the later feed first, so none sees the new store and misses the new file."""
    path = scenario(tmp_path, "radar.nc", "time_step = 1")
    store = '{rate = {file = "radar.zarr", live = true}}'
    path.write_text(path.read_text().replace("true}}]", f"true}}}}, {store}]"))

    def put_both(rate):
        put(tmp_path / "radar.nc", rate)
        put(tmp_path / "radar.zarr", rate)

    put_both(3.6)
    job = start_held(start_job, path, lambda: put_both(7.2))
    wait_until(lambda: job.stderr.count("took the new") == 2, "both updates")
    lines = re.findall(r"at (\S+) s, took the new (radar\.\w+)", job.stderr)
    assert [name for _, name in lines] == ["radar.nc", "radar.zarr"]
    assert float(lines[0][0]) < float(lines[1][0])


def test_the_first_version_must_cover_the_run(tmp_path):
    arguments = program("polder-flood"), scenario(tmp_path, "radar.nc"), "--out", tmp_path / "out"
    assert "No such file" in run(*arguments).stderr
    put(tmp_path / "radar.nc", 10, 0, 5000)
    assert f"no rain from 5000 s to {DURATION} s" in run(*arguments).stderr
