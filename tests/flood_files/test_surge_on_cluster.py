"""A storm surge on a coast with every kind of structure has the same bits however it is run."""

import json
import re
import shutil
import signal

import numpy as np
import pytest
import xarray

from flood_files.test_on_cluster import results
from flood_scenarios import NORTH, UTM, WEST, read_table, write_raster
from local_cluster import program, run, wait_until

CELL, HALF, END = 20, 500, 1000
CLUSTER = "--shape 2x3 --local 6 --spares 1"


def at(row, column):
    return [WEST + CELL * column, NORTH - CELL * row]


def write_inputs(folder):
    """From the west: a trench, a shelf, a levee, a polder, a dike and its hinterland."""
    rows, columns = np.mgrid[:48, :72]
    bed = np.where(columns < 34, -4.0, -1) + 0.2 * np.random.default_rng(1).random(rows.shape)
    bed[:, 52:54] = 2.5
    bed[20:23, :9] = -300
    write_raster(folder / "dem.tif", bed, (WEST, CELL, 0, NORTH, 0, -CELL))
    (folder / "tide.csv").write_text(f"0,0\n{END},1.6\n")
    line = [[*at(-1, 31), 1.3], [*at(25, 39), 2], [*at(49, 33), 1.6]]
    (folder / "levee.json").write_text(json.dumps({"type": "LineString", "coordinates": line}))
    run("ogr2ogr", "-a_srs", f"EPSG:{UTM}", folder / "levee.gpkg", folder / "levee.json")
    (folder / "gate.csv").write_text(f"0,-5\n{END},-2\n")
    axes = {
        "time": ("time", np.linspace(0, 1200, 7), {"units": "s"}),
        "lat": 51.43 + 0.005 * np.arange(8),
        "lon": 2.99 + 0.005 * np.arange(9),
    }
    noise = np.random.default_rng(2).random((3, 7, 8, 9))
    air = {
        "u": (20 + 5 * noise[0], "m/s"),
        "v": (9 * noise[1], "m/s"),
        "p": (990 + noise[2], "hPa"),
    }
    arrays = {name: (tuple(axes), values, {"units": unit}) for name, (values, unit) in air.items()}
    xarray.Dataset(arrays, axes).to_netcdf(folder / "air.nc", engine="scipy")


def scenario(folder, name, duration=END, more=""):
    (folder / f"{name}.toml").write_text(
        f"""
        terrain = "dem.tif"
        manning = 0.03
        {"" if "initial_state" in more else "initial_level = 0"}
        duration = {duration}
        gauge_every = 50
        coriolis = true
        record = ["greatest_level"]
        {more}
        level = [{{edge = "west", level = "tide.csv", open = true, reference_pressure = 1000}}]
        pressure = [{{pressure = {{file = "air.nc", variable = "p"}}}}]
        levee = [{{file = "levee.gpkg"}}]
        weir = [{{points = {[at(15, 5), at(28, 3)]}, crest = "gate.csv"}}]
        culvert = [{{from = {at(44, 44)}, to = {at(3, 28)}, diameter = 1.5}},
                   {{from = {at(22, 50)}, to = {at(26, 56)}, width = 2, height = 1, flap = true}}]
        breach = [{{box = {at(10, 30) + at(36, 41)}, level = 0.05, duration = 450, bottom = 0.9}},
                  {{box = {at(14, 51) + at(34, 55)}, start = 450, duration = 200, bottom = -0.5}}]
        [[wind]]
        east = {{file = "air.nc", variable = "u"}}
        north = {{file = "air.nc", variable = "v"}}
        [[pump]]
        from = {at(46, 70)}
        to = {at(21, 2)}
        discharge = 9
        start_level = 0.01
        stop_level = -0.2
        """
    )
    return folder / f"{name}.toml"


def forecast(file, name="polder-flood"):
    return program(name), file, "--out", file.with_suffix(f".{name}")


def assert_as_serial(result, file):
    assert result.digest == run(*forecast(file, "polder-flood-serial")).digest
    assert results(forecast(file)[-1]) == results(forecast(file, "polder-flood-serial")[-1])


@pytest.fixture
def folder(tmp_path):
    write_inputs(tmp_path)
    return tmp_path


def start_slowly(start_job, file):
    """It waits for the disks in each of 300 supersteps, so it cannot end while its status lags."""
    return start_job(f"{CLUSTER} --save-every job=1", *forecast(file))


def crash(job, pod):
    job.wait_for(
        lambda now: now["pods"] and all(one["saved"] and one["protected"] for one in now["pods"])
    )
    with job.held():
        job.crash_in_pod(pod)
    job.wait_for(lambda now: now["pods"][pod]["rollbacks"], "a rollback")


def stop_and_finish(start_job, job, file):
    job.launcher.send_signal(signal.SIGTERM)
    assert job.finish().status == 75
    job = start_job(CLUSTER, *forecast(file), directory=job.directory)
    result = job.finish()
    assert job.status()["resumed_from"]
    return result


def test_it_comes_through_crashes_and_a_resume(folder, start_job):
    file = scenario(folder, "whole")
    job = start_slowly(start_job, file)
    job.wait_for(lambda now: now["progress"] and now["progress"]["now"] > 140, "the first breach")
    crash(job, 0)
    crash(job, 1)
    result = stop_and_finish(start_job, job, file)
    assert_as_serial(result, file)

    # With one step for all, the trench would need 4,200.
    assert int(re.findall(r"steps (\d+)", result.stdout)[0]) < 1200
    rows = read_table(forecast(file)[-1] / "structures.csv")
    assert len({row["structure"] for row in rows if abs(float(row["discharge"])) > 0.1}) == 7
    assert float(rows[-2]["opened"]) < 140
    balance = read_table(forecast(file)[-1] / "balance.csv")[-1]
    assert float(balance["in_pipes"]) > 100 > 1e4 * abs(float(balance["error"]))


def test_a_hot_start_goes_on_as_one_long_run(folder, start_job):
    def early(name, duration, more=""):
        file = scenario(folder, name, duration, f"time_step = 0.2\n{more}")
        file.write_text(file.read_text().replace("start = 450", "start = 140"))
        return file

    first = early("first", 150)
    assert start_job("--shape 4 --local 1", *forecast(first)).finish().status == 0
    assert all(row["opened"] for row in read_table(forecast(first)[-1] / "structures.csv")[-2:])
    second = early("second", 170, 'initial_state = "first.polder-flood/state.zarr"')
    whole = early("whole", 170)
    result = start_job("--shape 3x2 --local 6 --protect off", *forecast(second)).finish()
    assert result.digest == run(*forecast(whole)).digest
    for table in ("structures.csv", "balance.csv"):
        rows = read_table(forecast(second)[-1] / table)
        assert rows == read_table(forecast(whole)[-1] / table)[-len(rows) :]


def test_a_hot_start_with_local_steps_may_lose_a_structure(folder, start_job):
    assert run(*forecast(scenario(folder, "first", HALF))).status == 0
    shutil.move(folder / "first.polder-flood/state.zarr", folder)
    file = scenario(folder, "second", HALF + 100, 'initial_state = "state.zarr"')
    file.write_text(re.sub(r"culvert = \[.*", "culvert = [", file.read_text()))
    assert_as_serial(start_job("--shape 5 --local 5", *forecast(file)).finish(), file)
    before, after = (
        read_table(folder / f"{name}.polder-flood/structures.csv") for name in ("first", "second")
    )
    assert before[-3:] == after[3:6] and float(after[3]["volume"]) > 0 and after[4]["opened"]


def test_newer_weather_is_taken_through_a_crash_and_can_be_repeated(folder, start_job):
    file = scenario(folder, "live")
    file.write_text(file.read_text().replace('"air.nc"', '"air.nc", live = true'))
    first, out = xarray.load_dataset(folder / "air.nc", decode_times=False), forecast(file)[-1]
    unchanged = run(*forecast(file)[:-1], folder / "unchanged").digest
    job = start_slowly(start_job, file)

    def offer(weather, answer):
        with job.held():
            weather.to_netcdf(folder / "new.nc", engine="scipy")
            (folder / "new.nc").rename(folder / "air.nc")
        wait_until(lambda: answer in job.stderr or job.launcher.poll() is not None, answer)
        assert answer in job.stderr

    wait_until((out / "balance.csv").exists, "the first row")
    offer(first.where(first.time < 1000), "has no pressure")
    offer(first.isel(time=[0, 1]).assign_coords(time=first.time[4:6]), "took the new air.nc")
    crash(job, 0)
    digest = stop_and_finish(start_job, job, file).digest
    assert digest != unchanged
    repeat = *forecast(file, "polder-flood-serial"), "--repeat", out / "forcing_used.csv"
    assert run(*repeat).digest == digest
