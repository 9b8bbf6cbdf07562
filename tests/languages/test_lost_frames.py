"""No resume takes frames that are gone, or another job's, for those that it has written."""

import shutil

import pytest
import zarr

from flood_files.test_frames import forecast
from languages.test_zarr_replays import await_ranks, gated
from local_cluster import run, wait_until
from scripted import PYTHON_ENV


@pytest.mark.parametrize("save", [12, 13, 14, 15])
def test_a_resume_in_any_superstep_of_a_write_needs_its_frames(start_job, tmp_path, save):
    body = """
        output = polder.zarr.Output(job, job.array("a", 8, np.int64), "out", ["time", "x"])
        for _ in range(4):
            output.write()
        for step in job.once():
            stand("end")
    """
    options, command = f"--shape 2 --local 1 --save-every job={save}", gated(tmp_path, body)
    (tmp_path / "end").touch()
    job = start_job(options, *command, env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(2))
    job.wait_for(lambda status: status["job_save"] == save)
    job.kill()
    (tmp_path / "end").unlink()
    shutil.rmtree(tmp_path / "out")
    result = start_job(options, *command, directory=job.directory, env=PYTHON_ENV).finish()
    assert result.status == 1 and "the 3 frames that this job has written are gone" in result.stderr


@pytest.mark.parametrize("step", ["", "time_step = 0.5"])
def test_a_forecast_needs_its_own_frames_or_leave_to_do_without(start_job, tmp_path, step):
    command = forecast(tmp_path, "storm", f"duration = 2_000_000\nframe_every = 500\n{step}")
    depth = tmp_path / "storm/frames.zarr/depth"

    def start():
        return start_job("--shape 1 --local 1", *command, directory=tmp_path / "job")

    def run_beyond(count):
        job = start()
        wait_until(
            lambda: job.launcher.poll()
            or ((depth / ".zarray").exists() and len(zarr.open(str(depth), "r")) > count),
            "more frames",
        )
        job.launcher.terminate()
        assert job.finish().status == 75
        return len(zarr.open(str(depth), "r"))

    count = run_beyond(2)
    trial = forecast(tmp_path, "trial", f"duration = {count + 5}\nframe_every = 1\ntime_step = 0.5")
    assert run(*trial[:-1], tmp_path / "storm").status == 0
    for fate in "replaced by another job's", "gone":
        result = start().finish(60)
        assert result.status == 1 and f"has written are {fate}" in result.stderr
        shutil.rmtree(depth)
        depth.mkdir()
    assert str(depth / ".do-without") in result.stderr
    (depth / ".do-without").touch()
    run_beyond(count)
