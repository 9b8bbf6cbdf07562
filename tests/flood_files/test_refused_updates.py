"""A forecast that has refused any number of changes ends with the files of one that saw none."""

import random
import re

import numpy as np
import xarray

from flood_files.test_daily_cycle import ENDLESS, flood, stop, wait_for
from flood_physics.conftest import pytest_generate_tests  # noqa: F401
from flood_scenarios import NORTH, WEST, read_table, write_raster
from local_cluster import run

OPTIONS = "--shape 2 --save-every job=100000000 --accept-changed-inputs"
LAST = 3 * ENDLESS
# Each of these durations is the first that meets a flaw: in the wind, the rain, the live rain and
# the live river.
TOO_LONG = [ENDLESS * tenths // 10 for tenths in (12, 14, 16, 20)]
KEPT = r"at ([\d.]+) s, kept the old (\S+):"
SERIES = {"river": 2, "tide": 0.6, "shower": 3, "gate": 0.7, "pump": 0.2, "heading": 90}
TIMES = np.r_[0, 60, 120, 1e4, ENDLESS * np.r_[10:20, 30] / 10]

SCENARIO = f"""
terrain = "dem.tif"
manning = "manning.tif"
infiltration = 1.5
initial_level = 0.25
time_step = 1.0
dry_depth = 0.002
arrival_depth = 0.125
gauge_every = 500
inflow = [{{x = {WEST + 100}, y = {NORTH - 100}, radius = 30, discharge = "river.csv"}},
          {{x = {WEST + 50}, y = {NORTH - 50}, discharge = {{file = "live.csv", live = true}}}}]
level = [{{edge = "west", level = "tide.csv", factor = 1.25}}]
outflow = [{{edge = "east", slope = 0.01}}]
rain = [{{rate = "shower.csv"}}, {{rate = {{file = "rain.nc", spacing = "uneven"}}}},
        {{rate = {{file = "radar.nc", spacing = "uneven", live = true}}}}]
wind = [{{speed = "wind.nc", direction = "heading.csv"}}]
pressure = [{{pressure = {{file = "air.nc", live = true}}}}]
weir = [{{points = [[{WEST + 150}, {NORTH}], [{WEST + 150}, {NORTH - 90}]], crest = "gate.csv"}}]
pump = [{{from = [{WEST + 25}, {NORTH - 25}], to = [{WEST + 95}, {NORTH - 25}],\
  discharge = "pump.csv"}}]
gauge = [{{name = "a", x = {WEST + 45}, y = {NORTH - 5}}}]
"""


def series(value, end=LAST):
    return f"0,{value}\n100,{value * 1.5}\n{end},{value}\n".encode()


def grids(value, unit, gap=None):
    values = np.full((len(TIMES), 3, 3), value, float) + np.arange(len(TIMES))[:, None, None]
    values[TIMES == gap, 1, 1] = np.nan
    axes = {"time": ("time", TIMES, {"units": "s"})}
    axes |= {"y": NORTH - 150 * np.arange(3), "x": WEST + 150 * np.arange(3)}
    data = xarray.Dataset({"weather": (tuple(axes), values, {"units": unit})}, axes)
    return bytes(data.to_netcdf(engine="scipy"))


def scenario(duration=ENDLESS, text=SCENARIO):
    return {"s.toml": f"duration = {duration}\n{text}".encode()}


def sound_files(folder):
    draw = np.random.default_rng(2)
    write_raster(folder / "dem.tif", draw.random((20, 21)))
    write_raster(folder / "manning.tif", 0.04 + draw.random((20, 21)) / 100)
    files = {name: (folder / name).read_bytes() for name in ("dem.tif", "manning.tif")}
    files |= {f"{name}.csv": series(value) for name, value in SERIES.items()}
    files["live.csv"] = series(1, 1.8 * ENDLESS)
    files["wind.nc"] = grids(5, "m/s", 1.2 * ENDLESS)
    files["rain.nc"] = grids(10, "mm/h", 1.3 * ENDLESS)
    files["radar.nc"] = grids(20, "mm/h", 1.5 * ENDLESS)
    files["air.nc"] = grids(990, "hPa")
    return files | scenario()


def put(folder, files):
    for name, content in files.items():
        if not (folder / name).exists() or (folder / name).read_bytes() != content:
            (folder / "draft").write_bytes(content)
            (folder / "draft").rename(folder / name)


def bad_live_files(draw, sound):
    """One flawed version of each. Those that are cut short would change the run from now on."""
    flaws = {
        "live.csv": [series(9, 5000), series(-1), series(9)[:-1], b"", b"0,9\n\xff\n"],
        "radar.nc": [grids(50, "mm/h", 1e4), grids(50, "K"), grids(-50, "mm/h")],
        "air.nc": [grids(950, "hPa", ENDLESS), grids(950, "Pa"), grids(950, "m/s")],
    }
    for name in "radar.nc", "air.nc":
        flaws[name].append(sound[name][: draw.randrange(len(sound[name]) - 200)])
    return {name: draw.choice(versions) for name, versions in flaws.items()}


def refused_in_flight(draw):
    """Edits with which a resume goes on, as it was."""
    yield scenario(50)
    others = {"rain.nc": grids(11, "in/h"), "wind.nc": grids(6, "knots")}
    yield scenario(draw.randrange(1, 100)) | others | {"dem.tif": b"", "manning.tif": b"II*"}
    yield scenario(110) | {f"{name}.csv": series(2 * value, 110) for name, value in SERIES.items()}
    yield from (scenario(duration) for duration in draw.sample(TOO_LONG, 2))


def refused_at_once(draw):
    """Edits of settings and files that no resume takes."""
    for number in draw.sample(list(re.finditer(r"(?<== )\d+(\.\d+)?", SCENARIO)), 3):
        other = f"{SCENARIO[: number.start()]}{float(number[0]) + 0.0625}{SCENARIO[number.end() :]}"
        yield scenario(text=other)
    yield {f"{draw.choice(list(SERIES))}.csv": draw.choice([series(1, 200), b"0,x\n"])}


def test_refused_changes_leave_the_files_of_an_undisturbed_run(tmp_path, start_job, seed):
    draw, sound = random.Random(seed), sound_files(tmp_path)
    path, out = tmp_path / "s.toml", tmp_path / "s"

    def reached():
        rows = read_table(out / "gauges.csv") if (out / "gauges.csv").exists() else []
        return float(rows[-1]["time"]) if rows else 0

    def resume(edits):
        put(tmp_path, sound | edits)
        return start_job(OPTIONS, *flood(path), directory=first.directory)

    def go_past_refusals(job, names):
        def times():
            return {name: float(at) for at, name in re.findall(KEPT, job.stderr)}

        wait_for(job, lambda: names <= times().keys(), f"refusals of {names}")
        wait_for(job, lambda: reached() > max(times().values()) + 1000, "later rows")
        assert "took" not in job.stderr

    put(tmp_path, sound)
    first = start_job(OPTIONS, *flood(path))
    wait_for(first, reached, "a second row")
    stop(first)
    for edits in refused_at_once(draw):
        assert resume(edits).finish().status == 1, list(edits)
    for edits in refused_in_flight(draw):
        job, flawed = resume(edits), bad_live_files(draw, sound)
        go_past_refusals(job, {"duration", *(name for name in edits if name.endswith(".csv"))})
        put(tmp_path, flawed)
        go_past_refusals(job, flawed.keys())
        stop(job)

    # The tables lag, so a duration that looks ahead of them may have passed.
    end = int(reached())
    while True:
        end += end // 4 + 2000
        job = resume(scenario(end))
        wait_for(job, lambda: "duration" in job.stderr, "word of the duration")
        if "took the new duration" in job.stderr:
            break
        stop(job)
    assert job.finish().digest == run(*flood(path, out=tmp_path / "whole")).digest
    for name in "gauges.csv", "balance.csv", "structures.csv", "greatest_depth.tif":
        assert (out / name).read_bytes() == (tmp_path / "whole" / name).read_bytes()


def test_a_shorter_duration_and_its_shorter_series_are_taken_together(tmp_path, start_job):
    put(tmp_path, sound_files(tmp_path))
    first = start_job(OPTIONS, *flood(tmp_path / "s.toml"))
    wait_for(first, (tmp_path / "s/gauges.csv").exists, "the first tables")
    stop(first)
    put(tmp_path, scenario(ENDLESS // 2) | {"river.csv": series(3, ENDLESS // 2)})
    job = start_job(OPTIONS, *flood(tmp_path / "s.toml"), directory=first.directory)
    wait_for(job, lambda: "took the new river.csv" in job.stderr, "the update")
    assert "kept" not in job.stderr
