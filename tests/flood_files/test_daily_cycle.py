"""Hot starts, results while a forecast runs, and forcing that is updated meanwhile."""

import contextlib
import os
import re
import shutil
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import xarray

from flood_scenarios import NODATA, NORTH, WEST, read_raster, read_table, write_raster
from local_cluster import ROOT, program, run, wait_until

CLUSTER = "--shape 2x3 --local 6 --spares 1"
LONG = 40_000  # seconds of a run that lasts long enough to be disturbed
STEP = "time_step = 1"
LIVE = '{file = "rain.csv", live = true}'


def scenario(folder, name, keys, rain='"rain.csv"'):
    """Rain, a river and a tide on rough ground with a wall."""
    if not (folder / "dem.tif").exists():
        ground = np.random.default_rng(2).random((40, 41))
        ground[7, 5:9] = NODATA
        write_raster(folder / "dem.tif", ground)
        (folder / "rain.csv").write_text(f"0,20\n70,60\n500,1\n{LONG},1\n")
        (folder / "tide.csv").write_text(f"0,0.5\n330,1.1\n{LONG},0.6\n")
    path = folder / f"{name}.toml"
    path.write_text(
        f"""
        terrain = "dem.tif"
        manning = 0.04
        gauge_every = 50
        inflow = [{{x = {WEST + 200}, y = {NORTH - 200}, radius = 30, discharge = 2}}]
        level = [{{edge = "west", level = "tide.csv"}}]
        outflow = [{{edge = "east"}}]
        rain = [{{rate = {rain}}}]
        gauge = [{{name = "a", x = {WEST + 45}, y = {NORTH - 5}}},
                 {{name = "b", x = {WEST + 305}, y = {NORTH - 395}}}]
        line = [{{name = "c", points = [[{WEST + 300}, {NORTH}], [{WEST + 300}, {NORTH - 400}]]}}]
        {keys}
        """
    )
    return path


def flood(path, *options, out=None, name="polder-flood"):
    out = out or path.with_suffix("")
    return program(name), path, "--out", out, "--exchange-every", 12, *options


def files(folder):
    return {str(p.relative_to(folder)): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


def reached(out):
    """The time of the last row, once it is sure that each row is there once."""
    rows = read_table(out / "gauges.csv") if (out / "gauges.csv").exists() else []
    assert [(float(row["time"]), row["gauge"]) for row in rows] == [
        (50 * (at // 2), "ab"[at % 2]) for at in range(len(rows))
    ]
    return float(rows[-1]["time"]) if rows else -1


def wait_for(job, condition, what):
    def probe():
        ended = job.launcher.poll() is not None
        assert condition() or not ended, f"the job ended before {what}\n{job.stderr}"
        return condition()

    wait_until(probe, what)


def stop(job):
    run(program("polder"), "stop", "--dir", job.directory)
    assert job.finish().status == 75


def assert_repeats(result, path):
    """By the plain loop, from the record alone."""
    out, again = path.with_suffix(""), path.with_name("again")
    for series in ("rain.csv", "tide.csv"):
        path.with_name(series).unlink()
    options = "--repeat", out / "forcing_used.csv"
    assert (
        run(*flood(path, *options, out=again, name="polder-flood-serial")).digest == result.digest
    )
    assert files(again) == files(out)


def test_a_hot_start_on_another_shape_has_the_bits_of_an_unbroken_run(tmp_path, start_job):
    keys = 'time_step = 0.3\nhazard = "UK"\ninfiltration = 3\n'
    whole = run(*flood(scenario(tmp_path, "whole", keys + "duration = 600")))
    first = scenario(tmp_path, "first", keys + "duration = 250")
    assert start_job(CLUSTER, *flood(first)).finish().digest
    keys += 'duration = 600\ninitial_state = "first/state.zarr"'
    second = scenario(tmp_path, "second", keys)
    assert start_job("--shape 5 --local 5", *flood(second)).finish().digest == whole.digest

    expected, found = files(tmp_path / "whole"), files(tmp_path / "second")
    for table in ("gauges.csv", "balance.csv", "discharges.csv"):
        rows = [row for row in read_table(tmp_path / "whole" / table) if float(row["time"]) >= 250]
        assert read_table(tmp_path / "second" / table) == rows
    rasters = [name for name in expected if ".tif" in name or ".zarr" in name]
    assert len(rasters) > 40 and all(found[name] == expected[name] for name in rasters)

    run(*flood(second, out=tmp_path / "serial", name="polder-flood-serial"))
    assert files(tmp_path / "serial") == found


def test_a_hot_start_needs_no_history_and_may_count_peaks_anew(tmp_path, start_job):
    run(*flood(scenario(tmp_path, "first", "duration = 425\nstart = 2024-01-31T18:00:00Z")))
    (tmp_path / "tide.csv").write_text("400,0.2\n900,0.2\n")
    (tmp_path / "rain.csv").write_text("425,0\n900,0\n")
    keys = 'duration = 900\nframe_every = 300\ninitial_state = {file = "first/state.zarr", '
    second = scenario(tmp_path, "second", keys + "keep_peaks = false}")
    digest = start_job(CLUSTER, *flood(second)).finish().digest
    assert digest == run(*flood(second, out=tmp_path / "serial", name="polder-flood-serial")).digest

    out = tmp_path / "second"
    balance = read_table(out / "balance.csv")
    assert [float(row["time"]) for row in balance] == [425, *range(450, 901, 50)]
    assert balance[0] == read_table(tmp_path / "first/balance.csv")[-1]
    for table in ("balance.csv", "gauges.csv", "discharges.csv"):
        assert read_table(out / table)[-1]["date"] == "2024-01-31T18:15:00Z"
    assert abs(float(balance[-1]["error"])) < 0.01
    flooded = read_raster(tmp_path / "first/final_depth.tif") >= 0.1
    assert flooded.any() and np.array_equal(read_raster(out / "arrival_time.tif") == 425, flooded)
    assert list(xarray.open_zarr(out / "frames.zarr", chunks=None).time) == [425, 600, 900]
    state = xarray.open_zarr(out / "state.zarr", chunks=None)
    assert (state.attrs["time"], state.attrs["start"]) == (900, "2024-01-31T18:00:00Z")


def test_a_state_that_was_edited_with_xarray_is_read(tmp_path):
    run(*flood(scenario(tmp_path, "first", "duration = 100")))
    state = xarray.open_zarr(tmp_path / "first/state.zarr", chunks=None).load()
    state["depth"] += 0.25
    state.to_zarr(tmp_path / "edited.zarr")
    keys = 'duration = 200\ninitial_state = "edited.zarr"'
    assert run(*flood(scenario(tmp_path, "second", keys))).digest
    before, after = (read_table(tmp_path / name / "balance.csv") for name in ("first", "second"))
    gain = float(after[0]["stored"]) - float(before[-1]["stored"])
    assert gain == pytest.approx(0.25 * 100 * (40 * 41 - 4), rel=1e-5)
    assert abs(float(after[-1]["error"])) < 0.01


STATE = 'initial_state = "first/state.zarr"'


@pytest.mark.parametrize(
    "keys, harm, message",
    [
        (f"duration = 100\n{STATE}", "", "write duration = 200"),
        (f"duration = 200\n{STATE}\ninitial_level = 1", "", "not both"),
        (f"duration = 200\n{STATE}\nstart = 2024-02-01T18:00:00Z", "", "= 2024-01-31T18:00:00Z"),
        (f'duration = 200\n{STATE}\nhazard = "DV"', "", "keep_peaks = false"),
        ('duration = 200\ninitial_state = "first/results.zarr"', "", "this is no state.zarr"),
        ('duration = 200\ninitial_state = "first/final_depth.tif"', "", "as initial_depth"),
        ('duration = 200\ninitial_state = "never/state.zarr"', "", "does not exist"),
        (f"duration = 200\n{STATE}", "chunk", "east_flow"),
        (f"duration = 200\n{STATE}", "larger", "the state of another terrain"),
        (f"duration = 200\n{STATE}", "smaller", "It has 41 by 40 cells"),
        (f"duration = 200\n{STATE}", "same out", "Give each run its own --out"),
    ],
)
def test_a_bad_hot_start_is_refused_and_changes_nothing(tmp_path, keys, harm, message):
    run(*flood(scenario(tmp_path, "first", "duration = 100\nstart = 2024-01-31T18:00:00Z")))
    out = tmp_path / ("first" if harm == "same out" else "second")
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    if harm == "chunk":
        (tmp_path / "first/state.zarr/east_flow/0.0").unlink()
    if harm in ("larger", "smaller"):
        write_raster(tmp_path / "dem.tif", np.zeros((40, 50 if harm == "larger" else 35)))
    before = files(out)
    result = run(*flood(scenario(tmp_path, "second", keys), out=out))
    assert result.status == 1 and message in result.stderr, result.stderr
    assert files(out) == before


def test_a_hot_start_on_other_heights_must_say_what_to_keep(tmp_path):
    def lake(name, bed, keys):
        write_raster(tmp_path / f"{name}.tif", np.tile([bed] * 4 + [110.5] * 4, (4, 1)))
        path = tmp_path / f"{name}.toml"
        path.write_text(f'terrain = "{name}.tif"\nmanning = 0.04\n{keys}')
        return run(*flood(path))

    assert lake("first", 107, "initial_level = 110\nduration = 10").digest
    result = lake("second", 109, f"duration = 500\n{STATE}")
    assert result.status == 1 and 'keep = "levels"' in result.stderr
    for keep, depths in ("levels", [1] * 4 + [0] * 4), ("depths", [2.25] * 4 + [0.75] * 4):
        state = f'initial_state = {{file = "first/state.zarr", keep = "{keep}"}}'
        assert lake("second", 109, f"duration = 5000\n{state}").digest
        assert read_raster(tmp_path / "second/final_depth.tif")[0] == pytest.approx(
            depths, abs=0.05
        )


def test_the_balance_keeps_the_infiltration_of_an_earlier_run(tmp_path):
    run(*flood(scenario(tmp_path, "first", "duration = 100\ninfiltration = 5")))
    run(*flood(scenario(tmp_path, "second", f"duration = 200\n{STATE}")))
    before, after = (read_table(tmp_path / name / "balance.csv") for name in ("first", "second"))
    assert after[-1]["infiltration"] == before[-1]["infiltration"] != "0"


def test_a_failed_forecast_leaves_none_of_the_last_one_beside_its_tables(tmp_path):
    out = tmp_path / "out"
    run(*flood(scenario(tmp_path, "out", 'duration = 100\nhazard = "DV"')))
    before = files(out)
    for _ in range(2):
        assert run(*flood(scenario(tmp_path, "out", "duration = 900\ntime_step = 50"))).status == 1
        assert {path.suffix for path in out.glob("[!.]*")} == {".csv", ""}
        assert files(out / "previous_forecast") == before
    assert run(*flood(scenario(tmp_path, "out", "duration = 100"))).digest
    assert not (out / "previous_forecast").exists()


@pytest.mark.parametrize("step", ["", STEP])
@pytest.mark.long
def test_results_show_during_a_run_and_after_a_stop(tmp_path, start_job, step):
    duration = 5 * LONG  # as it must outlast the seconds between two showings, on a fast host too
    path, out = scenario(tmp_path, "out", f"duration = {duration}\n{step}"), tmp_path / "out"
    for series, value in ("rain.csv", 1), ("tide.csv", 0.6):
        with (tmp_path / series).open("a") as rows:
            rows.write(f"{duration},{value}\n")
    job = start_job(CLUSTER, *flood(path))
    wait_for(job, lambda: reached(out) > 0, "a second row")
    with job.held():
        shown = reached(out)
        job.crash_in_pod(0)
    wait_for(job, lambda: reached(out) > shown, "a row after the crash")
    with job.held():
        time.sleep(3)  # until rasters are due

    def has_rasters():
        assert reached(out) >= shown
        return (out / "so_far/greatest_depth.tif").exists()

    wait_for(job, has_rasters, "the greatest depth so far")
    stop(job)
    assert (
        f"of {duration} s simulated"
        in run(program("polder"), "status", "--dir", job.directory).stdout
    )
    assert not (out / "greatest_depth.tif").exists()
    assert shown <= reached(out / "so_far") <= reached(out) < duration
    so_far = read_raster(out / "so_far/greatest_depth.tif")
    rows = (out / "gauges.csv").read_text()

    digest = start_job(CLUSTER, *flood(path), directory=job.directory).finish().digest
    assert (out / "gauges.csv").read_text().startswith(rows)
    assert so_far.max() > 0.5 and np.all(so_far <= read_raster(out / "greatest_depth.tif"))
    assert digest == run(*flood(path, out=tmp_path / "alone")).digest
    assert files(out) == files(tmp_path / "alone") and not (out / "so_far").exists()


@pytest.mark.parametrize("step", ["", "time_step = 1"])
def test_updates_are_taken_through_a_crash_and_can_be_repeated(tmp_path, start_job, step):
    path, out = scenario(tmp_path, "out", f"duration = {LONG}\n{step}", LIVE), tmp_path / "out"
    rain = tmp_path / "rain.csv"
    job = start_job(CLUSTER, *flood(path))

    def offer(text, answer):
        with job.held():
            answers = job.stderr.count(answer)
            rain.unlink() if text is None else rain.write_text(text)
        wait_for(job, lambda: job.stderr.count(answer) > answers, answer)

    wait_for(job, lambda: reached(out) >= 0, "the first row")
    offer("0,20\n10,0\n", "kept the old rain.csv")
    offer(f"0,20\n{LONG},3", "its last line has no end")
    offer(f"0,20\n50,many\n{LONG},3\n", "rain.csv:2")
    offer(None, "No such file")
    offer(f"{LONG + 3600},9\n", "but it changes nothing from now to the end")
    offer(f"0,77\n{LONG},77\n", "took the new rain.csv\n")
    with job.held():
        rain.write_text("0,7")
        job.crash_in_pod(0)
    offer(f"{LONG - 1000},33\n{LONG},0\n", "took the new rain.csv\n")
    result = job.finish()
    assert result.status == 0 and job.status()["pods"][0]["rollbacks"] > 0

    first, second = map(float, re.findall(r"at (\S+) s, took the new rain.csv\n", result.stderr))
    fallen = 20 * min(first, 70) + 60 * (min(first, 500) - min(first, 70)) + max(first - 500, 0)
    fallen += 77 * (LONG - 1000 - first) + 33 * 1000
    assert 0 < first < second < LONG - 1000
    assert float(read_table(out / "balance.csv")[-1]["rain"]) == pytest.approx(
        fallen / 3.6e6 * 100 * (40 * 41 - 4), rel=1e-4
    )
    assert_repeats(result, path)


def offer_while_held(job, file, text):
    with job.held():
        answers = job.stderr.count("took the new")
        file.write_text(text)
    wait_for(job, lambda: job.stderr.count("took the new") > answers, "the update")


SELDOM_SAVED = "--shape 2 --save-every job=100000000"
ENDLESS = 40_000_000  # seconds


def start_endless(folder, start_job, keys=""):
    path = scenario(folder, "out", f"duration = {ENDLESS}\n{keys}", LIVE)
    for series in ("rain.csv", "tide.csv"):
        (folder / series).write_text(f"0,0.5\n{ENDLESS},0.5\n")
    job = start_job(SELDOM_SAVED, *flood(path))
    wait_for(job, lambda: reached(folder / "out") > 0, "a second row")
    return job, lambda: start_job(SELDOM_SAVED, *flood(path), directory=job.directory)


def text_of(file):
    with contextlib.suppress(OSError):
        return file.read_text(errors="replace")
    return ""


def updates_of(job):
    return re.findall(r"at \S+ s, took the new.*\n", job.stderr)


@pytest.mark.parametrize("step", ["", STEP])
def test_updates_that_no_save_has_outlast_a_power_cut(tmp_path, start_job, step):
    job, resume = start_endless(tmp_path, start_job, step)
    stop(job)
    job, record = resume(), tmp_path / "out/forcing_used.csv"
    offer_while_held(job, tmp_path / "rain.csv", f"{ENDLESS - 2000},61\n{ENDLESS},61\n")
    offer_while_held(job, tmp_path / "rain.csv", f"{ENDLESS - 1000},2\n{ENDLESS},2\n")
    job.kill()
    taken = record.read_text()
    assert ",61,rain.csv" in taken and ",2,rain.csv" in taken

    again = resume()
    wait_for(again, lambda: updates_of(again), "the first update")
    assert record.read_text() == taken
    wait_for(again, lambda: len(updates_of(again)) > 1, "the second update")
    stop(again)
    assert updates_of(again) == updates_of(job) and record.read_text() == taken


def test_an_edit_that_no_save_has_goes_with_its_file(tmp_path, start_job):
    job, resume = start_endless(tmp_path, start_job, STEP)
    stop(job)
    tide, record = tmp_path / "tide.csv", tmp_path / "out/forcing_used.csv"
    right = tide.read_text()
    tide.write_text(f"0,0.25\n{ENDLESS},0.25\n")
    command = flood(tmp_path / "out.toml")
    job = start_job(f"{SELDOM_SAVED} --accept-changed-inputs", *command, directory=job.directory)
    wait_for(job, lambda: updates_of(job), "the edit")
    offer_while_held(job, tmp_path / "rain.csv", f"{ENDLESS - 2000},61\n{ENDLESS},61\n")
    job.kill()
    assert ",0.25,tide.csv" in record.read_text()

    tide.write_text(right)
    again = resume()
    wait_for(again, lambda: "took the new rain.csv" in again.stderr, "the live update")
    stop(again)
    assert updates_of(again) == updates_of(job)[1:]
    assert ",0.25,tide.csv" not in record.read_text() and ",61,rain.csv" in record.read_text()


def test_an_edit_before_the_first_save_counts_from_the_start(tmp_path, start_job):
    job, _ = start_endless(tmp_path, start_job, STEP)
    job.kill()
    (tmp_path / "tide.csv").write_text(f"0,0.25\n{ENDLESS},0.25\n")
    record, command = tmp_path / "out/forcing_used.csv", flood(tmp_path / "out.toml")
    job = start_job(f"{SELDOM_SAVED} --accept-changed-inputs", *command, directory=job.directory)
    wait_for(job, lambda: ",0.25,tide.csv" in text_of(record), "the edit")
    stop(job)
    assert ",0.5,tide.csv" not in record.read_text() and not updates_of(job)


@pytest.mark.parametrize("rain", [LIVE, '{file = "other.csv", live = true}', "3"])
def test_a_job_with_no_save_begins_again_with_the_edited_scenario(tmp_path, start_job, rain):
    job, _ = start_endless(tmp_path, start_job, STEP)
    job.kill()
    (tmp_path / "other.csv").write_text(f"0,40\n{ENDLESS},40\n")
    path = scenario(tmp_path, "out", f"duration = 100\n{STEP}", rain)
    expected = run(*flood(path, out=tmp_path / "fresh")).digest
    job = start_job(
        f"{SELDOM_SAVED} --accept-changed-inputs", *flood(path), directory=job.directory
    )
    wait_for(job, lambda: "digest" in job.stdout or "kept the old" in job.stderr, "its end")
    assert "kept the old" not in job.stderr and job.finish().digest == expected
    assert files(tmp_path / "out") == files(tmp_path / "fresh")


def test_updates_outlast_a_power_cut_before_the_first_save(tmp_path, start_job):
    job, resume = start_endless(tmp_path, start_job)
    offer_while_held(job, tmp_path / "rain.csv", f"{ENDLESS - 1000},2\n{ENDLESS},2\n")
    job.kill()
    again = resume()
    wait_for(again, lambda: updates_of(again), "the update")
    assert updates_of(again) == updates_of(job)
    again.kill()
    anew = start_job(
        f"{SELDOM_SAVED} --start-over", *flood(tmp_path / "out.toml"), directory=job.directory
    ).finish()
    assert anew.status == 1 and "after the start of the run" in anew.stderr


def test_updates_outlast_a_longer_run_before_the_first_save(tmp_path, start_job):
    job, _ = start_endless(tmp_path, start_job)
    offer_while_held(job, tmp_path / "rain.csv", f"{ENDLESS - 1000},2\n{ENDLESS + 9},2\n")
    job.kill()
    (tmp_path / "tide.csv").write_text(f"0,0.5\n{ENDLESS + 9},0.5\n")
    path = scenario(tmp_path, "out", f"duration = {ENDLESS + 9}\n", LIVE)
    options = f"{SELDOM_SAVED} --accept-changed-inputs"
    again = start_job(options, *flood(path), directory=job.directory)
    wait_for(again, lambda: updates_of(again), "the update")
    assert updates_of(again)[0] == updates_of(job)[0]


def test_updates_outlast_a_power_cut_among_the_final_results(tmp_path, start_job):
    job, resume = start_endless(tmp_path, start_job)
    offer_while_held(job, tmp_path / "rain.csv", f"{ENDLESS - 1000},2\n{ENDLESS},2\n")
    job.kill()
    shutil.rmtree(tmp_path / "out/so_far")  # as those do
    again = resume()
    wait_for(again, lambda: updates_of(again), "the update")


def test_an_update_is_announced_though_the_editor_dies_as_it_records_it(tmp_path, start_job):
    path = scenario(tmp_path, "out", f"duration = {ENDLESS}", LIVE)
    for series in ("rain.csv", "tide.csv"):
        (tmp_path / series).write_text(f"0,0.5\n{ENDLESS},0.5\n")
    job = start_job(CLUSTER, *flood(path))
    wait_for(job, lambda: reached(tmp_path / "out") > 0, "a second row")
    (staging,) = (tmp_path / "out").glob(".polder-partial-*")

    def block_the_record():
        with job.held(), contextlib.suppress(FileExistsError):
            os.mkfifo(staging / "forcing_used.csv")
            return (tmp_path / "rain.csv").write_text(f"0,2\n{ENDLESS},2\n")

    wait_until(block_the_record, "a moment between two records")

    def writers():
        mine = [p for p in Path("/proc").glob("[0-9]*") if str(path) in text_of(p / "cmdline")]
        return [
            int(p.name) for p in mine if text_of(p / "wchan") in ("wait_for_partner", "fifo_open")
        ]

    wait_for(job, writers, "the editor to open the record")
    os.kill(writers()[0], signal.SIGKILL)
    wait_for(job, lambda: updates_of(job), "the update")


def test_only_a_forecast_with_a_live_file_leaves_its_mark(tmp_path, start_job):
    path = scenario(tmp_path, "out", "duration = 100", LIVE)
    for _ in range(2):
        assert start_job("--shape 2", *flood(path)).finish().digest
        assert len(list((tmp_path / "out").glob(".polder-job-*"))) == 1
    assert run(*flood(path, name="polder-flood-serial")).digest
    assert not list((tmp_path / "out").glob(".*"))
    assert run(*flood(scenario(tmp_path, "out", "duration = 100"))).digest
    assert not list((tmp_path / "out").glob(".*"))


def test_a_second_run_in_one_process_reads_its_live_file_anew(tmp_path):
    assert (
        run(*flood(scenario(tmp_path, "out", "duration = 100\ntime_step = 50", LIVE))).status == 1
    )
    path = scenario(tmp_path, "out", "duration = 100", LIVE)
    (tmp_path / "rain.csv").write_text("0,90\n100,90\n")
    assert run(*flood(path)).digest == run(*flood(path, out=tmp_path / "fresh")).digest


def test_a_live_series_must_be_whole_at_the_start(tmp_path, start_job):
    path = scenario(tmp_path, "out", "duration = 1000", LIVE)
    (tmp_path / "rain.csv").write_text("0,20\n500,0\n")
    result = start_job(CLUSTER, *flood(path)).finish()
    assert result.status == 1 and "rain.csv: it ends at 500 s" in result.stderr
    assert "observe" not in result.stderr


def test_a_start_waits_for_a_live_series_that_is_being_written(tmp_path):
    path, rain = scenario(tmp_path, "out", "duration = 100", LIVE), tmp_path / "rain.csv"
    whole = rain.read_text()
    rain.write_text("")
    threading.Timer(0.7, rain.write_text, [whole]).start()
    run(*flood(path))
    assert reached(tmp_path / "out") == 100


def test_a_resume_may_lengthen_the_duration_and_its_series(tmp_path, start_job):
    path, out = scenario(tmp_path, "out", f"duration = {LONG}\ntime_step = 1"), tmp_path / "out"
    job = start_job(CLUSTER, *flood(path))
    wait_for(job, lambda: reached(out) > 0, "a second row")
    stop(job)

    def resume(keys, options="--accept-changed-inputs"):
        scenario(tmp_path, "out", f"time_step = 1\n{keys}")
        return start_job(f"{CLUSTER} {options}", *flood(path), directory=job.directory).finish()

    longer = f"duration = {LONG + 1025}"
    assert "--accept-changed-inputs" in resume(longer, "").stderr
    assert "tide.csv:3: the series ends at" in resume(longer).stderr
    for name in ("rain.csv", "tide.csv"):
        with (tmp_path / name).open("a") as file:
            file.write(f"{2 * LONG},0.5\n")
    assert "Only the duration and the rows" in resume(f"{longer}\ndry_depth = 0.002").stderr
    result = resume(longer)
    assert f"took the new duration of {LONG + 1025} s" in result.stderr
    assert result.digest == run(*flood(path, out=tmp_path / "whole")).digest
    for name in ("gauges.csv", "balance.csv", "greatest_depth.tif"):
        assert (out / name).read_bytes() == (tmp_path / "whole" / name).read_bytes()
    assert run(*flood(path, "--repeat", out / "forcing_used.csv", out=tmp_path / "again")).digest
    assert files(tmp_path / "again") == files(out)


def test_a_resume_may_say_more_of_how_to_read_a_file(tmp_path, start_job):
    keys = f"duration = {LONG}\n{STEP}"
    path = scenario(tmp_path, "out", keys)
    job = start_job(CLUSTER, *flood(path))
    wait_for(job, lambda: reached(tmp_path / "out") > 0, "a second row")
    stop(job)
    scenario(tmp_path, "out", keys, '{file = "rain.csv", unit = "mm/h", time_zone = "UTC"}')
    again = start_job(f"{CLUSTER} --accept-changed-inputs", *flood(path), directory=job.directory)
    assert again.finish().digest == run(*flood(path, out=tmp_path / "whole")).digest


@pytest.mark.parametrize("step, more", [("", 0), (STEP, 1000)])
@pytest.mark.parametrize("fate", ["deleted", "written again"])
def test_a_saved_run_no_longer_needs_its_initial_state(tmp_path, start_job, step, more, fate):
    def lasting(seconds):
        return scenario(tmp_path, "out", f"duration = {seconds}\n{STATE}\n{step}")

    run(*flood(scenario(tmp_path, "first", "duration = 100")))
    expected = run(*flood(lasting(LONG // 2 + more), out=tmp_path / "calm")).digest
    path = lasting(LONG // 2)
    job = start_job(CLUSTER, *flood(path))
    wait_for(job, (tmp_path / "out/gauges.csv").exists, "the first row")
    stop(job)
    shutil.rmtree(tmp_path / "first")
    if fate == "written again":
        run(*flood(scenario(tmp_path, "first", "duration = 200")))
    options = f"{CLUSTER} --accept-changed-inputs" if more else CLUSTER
    resumed = start_job(options, *flood(lasting(LONG // 2 + more)), directory=job.directory)
    assert resumed.finish().digest == expected


@pytest.mark.long
def test_the_example_of_two_cycles(tmp_path):
    """On cells of 16 m."""
    run(shutil.copy(ROOT / "examples/river-town/make_terrain.py", tmp_path), 4)
    path = f"PATH={program('polder').parent}:{os.environ['PATH']}"
    result = run("env", path, ROOT / "examples/daily-cycle/two-cycles.sh", tmp_path)
    assert result.status == 0, result.stderr
    assert "took the new rain.csv" in result.stderr and "pod 1 goes on" in result.stderr
    rows = [line.split(",") for line in result.stdout.splitlines() if "Market square" in line]
    assert any(86_400 < float(row[0]) < 194_400 for row in rows)

    # The newer rain begins long after it was taken, so the run is one that knew of it all along.
    old, new = (ROOT / "examples/daily-cycle" / name for name in ("rain.csv", "newer-rain.csv"))
    lines = old.read_text().splitlines()[:-1] + new.read_text().splitlines()[1:]
    (tmp_path / "rain.csv").write_text("\n".join(lines) + "\n")
    known = run(program("polder-flood"), tmp_path / "tuesday.toml", "--out", tmp_path / "known")
    assert f"digest {known.digest}" in result.stdout
    assert read_table(tmp_path / "known/gauges.csv") == read_table(tmp_path / "tuesday/gauges.csv")


@pytest.mark.parametrize("name", ["final_depth.tif", "discharges.csv"])
def test_a_run_refuses_to_replace_a_file_that_it_reads(tmp_path, start_job, name):
    run(*flood(scenario(tmp_path, "out", "duration = 10")))
    if name == "discharges.csv":
        (tmp_path / "out" / name).write_text("0,20\n10,20\n")
        path = scenario(tmp_path, "out", "duration = 10", f'"out/{name}"')
    else:
        path = scenario(tmp_path, "out", f'duration = 10\ninitial_depth = "out/{name}"')
    before = files(tmp_path / "out")
    result = start_job("--shape 2", *flood(path)).finish()
    assert result.status == 1 and "the results would replace" in result.stderr
    assert files(tmp_path / "out") == before
