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
FAR_OFF, LONGEST_PERIOD = 10**6, 2000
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
    (folder / "tide.csv").write_text(f"0,0\n{END},1.6\n{FAR_OFF},1.6\n")
    line = [[*at(-1, 31), 1.3], [*at(25, 39), 2], [*at(49, 33), 1.6]]
    (folder / "levee.json").write_text(json.dumps({"type": "LineString", "coordinates": line}))
    run("ogr2ogr", "-a_srs", f"EPSG:{UTM}", folder / "levee.gpkg", folder / "levee.json")
    (folder / "gate.csv").write_text(f"0,-5\n{END},-2\n{FAR_OFF},-2\n")
    axes = {
        "time": ("time", [*range(0, 1200, 200), FAR_OFF], {"units": "s"}),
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


def assert_as_serial(result, file, *options):
    assert result.digest == run(*forecast(file, "polder-flood-serial"), *options).digest
    assert results(forecast(file)[-1]) == results(forecast(file, "polder-flood-serial")[-1])


@pytest.fixture
def folder(tmp_path):
    write_inputs(tmp_path)
    return tmp_path


def crash(job, pod):
    job.wait_for(
        lambda now: now["pods"] and all(one["saved"] and one["protected"] for one in now["pods"])
    )
    with job.held():
        job.crash_in_pod(pod)
    job.wait_for(lambda now: now["pods"][pod]["rollbacks"], "a rollback")


def offer(job, path, weather, answer):
    weather.to_netcdf(path.with_name("new.nc"), engine="scipy")
    path.with_name("new.nc").rename(path)
    wait_until(lambda: answer in job.stderr, answer)


def test_it_comes_through_newer_weather_crashes_and_a_resume(folder, start_job):
    def live(duration):
        file = scenario(folder, "live", duration)
        file.write_text(file.read_text().replace('variable = "u"', 'variable = "u", live = true'))
        file.write_text(file.read_text().replace('east = {file = "air', 'east = {file = "east'))
        return file

    # It cannot end until its resume gives it a shorter duration.
    file, east = live(FAR_OFF), shutil.copy(folder / "air.nc", folder / "east.nc")
    job = start_job(CLUSTER, *forecast(file))
    job.wait_for(lambda now: now["progress"] and now["progress"]["now"] > 140, "the first breach")
    crash(job, 1)
    weather = xarray.load_dataset(east, decode_times=False)
    offer(job, east, weather.roll(lat=1), "took the new east.nc")
    crash(job, 0)
    job.launcher.send_signal(signal.SIGTERM)
    assert job.finish().status == 75

    # The status lags, so a copy of the job tells how far the save has come.
    options = f"{CLUSTER} --accept-changed-inputs"
    twin = shutil.copytree(job.directory, folder / "twin")
    out = forecast(file)[-1]
    left = shutil.copytree(out, folder / "left")
    probe = start_job(options, *forecast(live(1)), directory=twin)
    [now] = wait_until(lambda: re.findall(r"at (\S+) s, kept the old", probe.stderr), "its time")
    probe.kill()
    shutil.rmtree(out)
    left.rename(out)

    end = round(float(now)) + LONGEST_PERIOD + END
    job = start_job(options, *forecast(live(end)), directory=job.directory)
    result = job.finish()
    assert job.status()["resumed_from"]
    assert_as_serial(result, file, "--repeat", forecast(file)[-1] / "forcing_used.csv")

    # With one step for all, the trench would need four a second.
    assert int(re.findall(r"steps (\d+)", result.stdout)[0]) < end
    rows = read_table(forecast(file)[-1] / "structures.csv")
    assert len({row["structure"] for row in rows if abs(float(row["discharge"])) > 0.1}) == 7
    assert float(rows[-2]["opened"]) < 140
    balance = read_table(forecast(file)[-1] / "balance.csv")[-1]
    assert float(balance["in_pipes"]) > 100 > 1e4 * abs(float(balance["error"]))


def test_live_pressure_a_river_and_an_outflow_come_through_a_plain_resume(folder, start_job):
    def live(duration):
        more = f"""outflow = [{{edge = "east", slope = 0.001, spillway = true}}]
            inflow = [{{box = {at(2, 20) + at(6, 24)}, discharge = 300}}]"""
        file = scenario(folder, "live", duration, more)
        file.write_text(file.read_text().replace('"air.nc"', '"air.nc", live = true'))
        return file

    def rows(out, until=FAR_OFF):
        table = read_table(out / "balance.csv") if (out / "balance.csv").exists() else []
        return [row for row in table if float(row["time"]) <= until]

    # It never ends, so its rows are compared.
    file, air = live(FAR_OFF), folder / "air.nc"
    weather, out = xarray.load_dataset(air, decode_times=False), forecast(file)[-1]
    job = start_job(CLUSTER, *forecast(file))
    wait_until(lambda: len(rows(out)) > 1, "the first rows")
    offer(job, air, weather.assign(p=weather.p.where(weather.time < 1000)), "has no pressure")
    offer(job, air, weather.assign(p=weather.p.copy(data=weather.p - 5)), "took the new air.nc")
    crash(job, 1)
    job.launcher.send_signal(signal.SIGTERM)
    assert job.finish().status == 75
    taken = re.findall(r"at (\S+) s, took the new", job.stderr)[-1]
    later = max(float(taken), float(rows(out)[-1]["time"])) + 100
    job = start_job(CLUSTER, *forecast(file), directory=job.directory)
    wait_until(lambda: float(rows(out)[-1]["time"]) > later, "more rows")
    job.kill()

    until = float(rows(out)[-1]["time"])
    again = forecast(live(until + LONGEST_PERIOD))[:-1]
    assert run(*again, folder / "again", "--repeat", out / "forcing_used.csv").digest
    assert rows(folder / "again", until) == rows(out)
    weather.to_netcdf(air, engine="scipy")
    assert run(*again, folder / "unchanged").digest
    assert rows(folder / "unchanged", until) != rows(out)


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
