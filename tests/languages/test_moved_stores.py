"""A store that the job has renamed survives replays, and one of another history is never kept."""

import shutil

import pytest
import zarr

from languages.test_zarr_replays import AFRESH, NO_SAVES, await_ranks, gated
from scripted import PYTHON_ENV

RENAME = """
        import shutil
        a = job.array("a", 12, np.int64)
        output = polder.zarr.Output(job, a, "new.zarr", ["time", "x"])
        def rename():
            if job.rank == 0:
                shutil.rmtree("state.zarr", ignore_errors=True)
                os.rename("new.zarr", "state.zarr")
        for _ in range(2):
            for step in job.supersteps(6):
                step.update(a)[...] += 1
            output.write()
        %s
        for step in job.supersteps(2):
            pass
        for step in job.once():
            stand("end")
"""
IN_A_SUPERSTEP, BETWEEN_LOOPS = "for step in job.once(): rename()", "rename()"


@pytest.mark.parametrize("place", [IN_A_SUPERSTEP, BETWEEN_LOOPS], ids=["within", "between"])
@pytest.mark.parametrize(
    "pods, pod, save",
    [
        (2, 0, 13),
        (2, 1, 18),
        (2, 0, 22),
        (1, 0, 13),
        (1, 0, 22),
        (1, None, 13),
        (1, None, 18),
        (1, None, 22),
    ],
)
def test_a_renamed_store_stays_whole(start_job, tmp_path, place, pods, pod, save):
    options = f"--shape {'2x3' if pods == 2 else 3} --local {3 * pods} --spares 1"
    options += f" --save-every job={save}" + " --save-every pod=1000" * (pods - 1)
    command = gated(tmp_path, RENAME % place)
    (tmp_path / "end").touch()
    job = start_job(options, *command, env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(3 * pods))
    job.wait_for(lambda status: status["job_save"] == save)
    if pod is None:
        job.kill()
        job = start_job(options, *command, directory=job.directory, env=PYTHON_ENV)
    else:
        job.wait_for(lambda status: all(one["protected"] for one in status["pods"]))
        job.crash_in_pod(pod)
    (tmp_path / "end").unlink()
    assert job.finish().status == 0, job.stderr
    assert zarr.load(str(tmp_path / "state.zarr/a")).tolist() == [[6] * 12, [12] * 12]
    assert not (tmp_path / "new.zarr").exists()


@pytest.mark.xfail(strict=False, reason="replay-cannot-copy-a-store-that-was-removed")
def test_a_store_may_be_copied_and_removed(start_job, tmp_path):
    copy = 'shutil.copytree("new.zarr", "state.zarr"); shutil.rmtree("new.zarr")'
    body = RENAME.replace('os.rename("new.zarr", "state.zarr")', copy) % IN_A_SUPERSTEP
    (tmp_path / "end").touch()
    job = start_job(NO_SAVES, *gated(tmp_path, body), env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(6))
    job.wait_for(lambda status: all(one["protected"] for one in status["pods"]))
    job.crash_in_pod(0)
    (tmp_path / "end").unlink()
    assert job.finish().status == 0, job.stderr
    assert zarr.load(str(tmp_path / "state.zarr/a")).tolist() == [[6] * 12, [12] * 12]


CLEARED = """
        import shutil
        if job.rank == 0 and os.path.exists("out.zarr"):
            shutil.rmtree("out.zarr")
        a = job.array("a", 4, np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", %s)
        for hour in range(3):
            for step in job.once():
                stand(f"hour{hour}")
                step.update(a)[...] += 1
            if hour < %d:
                output.write()
"""


@pytest.mark.parametrize("has_notes", [True, False])  # a save of 0.4.0 has none
@pytest.mark.parametrize("names, writes", [(["time", "x"], 3), (["time", "x"], 2), (["x"], 2)])
def test_a_store_that_is_cleared_before_the_loops_outlasts_a_resume(
    start_job, tmp_path, names, writes, has_notes
):
    command = "--shape 2 --local 1 --save-every job=5", *gated(tmp_path, CLEARED % (names, writes))
    (tmp_path / "hour2").touch()
    job = start_job(*command, env=PYTHON_ENV)
    job.wait_for(lambda status: status["job_save"] == 10)
    job.kill()
    (tmp_path / "hour2").unlink()
    if not has_notes:
        shutil.rmtree(next(job.directory.glob(".polder-changes-*")))
    job = start_job(*command, directory=job.directory, env=PYTHON_ENV)
    assert job.finish().status == 0, job.stderr
    stored = zarr.open_group(str(tmp_path / "out.zarr"), "r")["a"]
    assert stored.nchunks_initialized == stored.nchunks
    assert stored.attrs["_ARRAY_DIMENSIONS"] == names
    assert stored[..., 0].tolist() == ([1, 2, 3][:writes] if "time" in names else 2)


@pytest.mark.xfail(strict=False, reason="repeated-rename-of-a-store-finds-its-target-taken")
def test_a_job_with_no_save_renames_its_store_again(start_job, tmp_path):
    body = RENAME.replace('shutil.rmtree("state.zarr", ignore_errors=True)', "") % IN_A_SUPERSTEP
    command = "--shape 2 --local 1 --save-every job=1000", *gated(tmp_path, body)
    (tmp_path / "end").touch()
    job = start_job(*command, env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(2))
    job.kill()
    (tmp_path / "end").unlink()
    assert start_job(*command, directory=job.directory, env=PYTHON_ENV).finish().status == 0


HISTORIES = """
        a = job.array("a", 4, np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", %s)
        for hour in range(%d):
            for step in job.once():
                stand(f"hour{hour}")
                step.update(a)[...] = job.observe(lambda: int(open("gauge").read()))
            output.write()
        for step in job.once():
            stand("hour3")
"""


@pytest.mark.parametrize("names, hours", [(["time", "x"], 4), (["time", "x"], 3), (["x"], 3)])
def test_the_writes_of_another_history_are_not_kept(start_job, tmp_path, names, hours):
    command = gated(tmp_path, HISTORIES % (names, hours))
    directory, store = tmp_path / "job", tmp_path / "out.zarr"

    def start(gauge, flags=""):
        (tmp_path / "gauge").write_text(str(gauge))
        options = f"--shape 2 --local 1 --save-every job=5 {flags}"
        return start_job(options, *command, directory=directory, env=PYTHON_ENV)

    def run_until(hour, gauge):
        (tmp_path / f"hour{hour}").touch()
        job = start(gauge, AFRESH)
        job.wait_for(lambda status: status["state"] == "running" and status["job_save"] == 5 * hour)
        job.kill()
        (tmp_path / f"hour{hour}").unlink()
        return [
            shutil.copytree(path, f"{path}-{gauge}", ignore=sockets) for path in (directory, store)
        ]

    def sockets(folder, names):
        return [name for name in names if (tmp_path / folder / name).is_socket()]

    def put_back(copy, path):
        shutil.rmtree(path)
        shutil.copytree(copy, path)

    backup, _ = run_until(1, gauge=1)
    first, first_store = run_until(3, gauge=2)
    put_back(backup, directory)
    run_until(3, gauge=3)
    put_back(first, directory)
    result = start(4).finish()
    assert result.status == 1 and "another history" in result.stderr, result
    put_back(first_store, store)
    assert start(4).finish().status == 0
    assert zarr.load(str(store / "a"))[..., 0].tolist() == (
        [1, 2, 2, 4][:hours] if "time" in names else 2
    )
