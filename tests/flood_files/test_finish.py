"""`polder stop --finish` ends a forecast early, with results and a state to go on from."""

import re

import pytest

from flood_files.test_daily_cycle import CLUSTER, flood, reached, scenario, wait_for
from flood_scenarios import read_raster
from local_cluster import program, run

ENDLESS = 4_000_000


def endless(folder, name, keys):
    path = scenario(folder, name, keys)
    (folder / "rain.csv").write_text(f"0,20\n70,60\n500,1\n{ENDLESS},1\n")
    (folder / "tide.csv").write_text(f"0,0.5\n330,1.1\n{ENDLESS},0.6\n")
    return path


def finish(job, out):
    """Returns the job's digest, and the time at which it ended."""
    wait_for(job, lambda: reached(out) > 0, "some rows")
    assert run(program("polder"), "stop", "--finish", "--dir", job.directory).status == 0
    result = job.finish()
    end = float(re.findall(r"the run has ended at (\S+) s", result.stderr)[-1])
    assert 0 < end < ENDLESS
    return result.digest, end


@pytest.mark.parametrize("loses_editor", [False, True])
def test_another_shape_goes_on_with_the_bits_of_an_unbroken_run(tmp_path, start_job, loses_editor):
    keys = "time_step = 0.5\nduration = "
    job = start_job(CLUSTER, *flood(endless(tmp_path, "first", f"{keys}{ENDLESS}")))
    if loses_editor:
        wait_for(job, lambda: reached(tmp_path / "first") > 0, "some rows")
        job.crash_in_pod(0)
    digest, end = finish(job, tmp_path / "first")
    assert reached(tmp_path / "first") == end
    assert digest == run(*flood(scenario(tmp_path, "short", f"{keys}{end}"))).digest

    keys += f"{end + 200}\n"
    second = scenario(tmp_path, "second", keys + 'initial_state = "first/state.zarr"')
    whole = run(*flood(scenario(tmp_path, "whole", keys)))
    assert start_job("--shape 4 --local 4", *flood(second)).finish().digest == whole.digest


def test_the_record_repeats_a_run_with_chosen_steps_and_frames(tmp_path, start_job):
    keys = "frame_every = 20000\nduration = "
    job = start_job(CLUSTER, *flood(endless(tmp_path, "first", f"{keys}{ENDLESS}")))
    digest, end = finish(job, tmp_path / "first")
    again = scenario(tmp_path, "again", f"{keys}{end}")
    record = "--repeat", tmp_path / "first/forcing_used.csv"
    assert run(*flood(again, *record, name="polder-flood-serial")).digest == digest
    depths = (read_raster(tmp_path / name / "greatest_depth.tif") for name in ("first", "again"))
    assert (next(depths) == next(depths)).all()
