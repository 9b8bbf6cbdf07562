"""A store stays what a run without faults makes it, through new layouts, replays and resumes."""

import shutil

import numpy as np
import pytest
import xarray
import zarr

from local_cluster import program, wait_until
from scripted import PROTECTED, PYTHON_ENV, script

# With no save, a pod replays from the start.
NO_SAVES = f"{PROTECTED} --save-every job=1000 --save-every pod=1000"
AFRESH = "--accept-changed-inputs"


def gated(folder, body):
    """`stand(name)` notes that the worker has come there, and waits while a file NAME exists."""
    head = f"""
        import os, time
        os.chdir("{folder}")
        def stand(name):
            open(f"{{name}}.{{job.rank}}", "w").close()
            while os.path.exists(name):
                time.sleep(0.01)
    """
    return script(folder, head + body)


def await_ranks(folder, name, ranks):
    wait_until(lambda: all((folder / f"{name}.{rank}").exists() for rank in ranks), name)


def crash_and_await(job, folder, pod, name):
    """Holds the replay of `pod` at `name`."""
    ranks = range(3 * pod, 3 * pod + 3)
    job.wait_for(lambda status: all(p["protected"] for p in status["pods"]), "protection")
    (folder / name).touch()
    for rank in ranks:
        (folder / f"{name}.{rank}").unlink()
    job.crash_in_pod(pod)
    await_ranks(folder, name, ranks)


@pytest.mark.parametrize("pod", [0, 1])
@pytest.mark.parametrize("names", [["x"], ["time", "x"]])
def test_a_replay_leaves_the_store_alone(start_job, tmp_path, pod, names):
    body = f"""
        a = job.array("a", polder.Layout(np.s_[:600,], [[100, 200, 300, 400, 500]]), np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", {names})
        for epoch in job.supersteps(2):
            for step in job.once():
                step.update(a)[...] = epoch.number + 1
                stand(f"before-{{epoch.number}}")
            output.write()
            for step in job.once():
                step.relayout(a, polder.Layout(a.bounds, [[50, 100, 200, 400, 500]]))
        stand("end")
    """
    expected: list = [2] * 600 if names == ["x"] else [[1] * 600, [2] * 600]
    (tmp_path / "end").touch()
    job = start_job(NO_SAVES, *gated(tmp_path, body), env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(6))
    crash_and_await(job, tmp_path, pod, "before-1")
    assert zarr.open_array(str(tmp_path / "out.zarr/a"), "r")[...].tolist() == expected
    for gate in "before-1", "end":
        (tmp_path / gate).unlink()
    assert job.finish().status == 0
    assert zarr.open_array(str(tmp_path / "out.zarr/a"), "r")[...].tolist() == expected
    assert not [*tmp_path.glob("out.zarr/a/.piece*"), *tmp_path.glob("out.zarr/a/.draft*")]


def test_a_replay_leaves_the_pieces_of_a_later_write(start_job, tmp_path):
    body = """
        a = job.array("a", polder.Layout(np.s_[:600,], [[10, 20, 30, 200, 400]]), np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", ["x"])
        for epoch in job.supersteps(2):
            for step in job.once():
                step.update(a)[...] = epoch.number + 1
                stand(f"before-{epoch.number}")
            output.write()
        stand("end")
    """
    (tmp_path / "end").touch()
    job = start_job(NO_SAVES, *gated(tmp_path, body), env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(6))
    piece = tmp_path / "out.zarr/a/.piece-0-3"  # as if rank 0 had yet to join it
    piece.write_text("of the second write")
    crash_and_await(job, tmp_path, 1, "before-1")
    assert piece.read_text() == "of the second write"


@pytest.mark.parametrize("flag", ["", AFRESH])
@pytest.mark.parametrize("names", [["x"], ["time", "x"]])
def test_a_resume_writes_otherwise_only_after_a_change(start_job, tmp_path, names, flag):
    body = f"""
        a = job.array("a", 600, np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", {names})
        for epoch in job.supersteps(3):
            for step in job.once():
                is_first = step.observe(lambda: os.path.exists("end"))
                step.update(a)[...] = epoch.number + (1 if is_first else 10)
            output.write()
            if epoch.number == 1 and not is_first:
                break
        stand("end")
    """
    (tmp_path / "end").touch()
    command = gated(tmp_path, body)
    job = start_job(NO_SAVES, *command, env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(6))
    job.kill()
    (tmp_path / "end").unlink()
    again = start_job(f"{NO_SAVES} {flag}", *command, directory=job.directory, env=PYTHON_ENV)
    assert again.finish().status == 0, again.stderr
    frames = [[value] * 600 for value in ([10, 11] if flag else [1, 2, 3])]
    expected = frames[-1] if names == ["x"] else frames
    assert zarr.open_array(str(tmp_path / "out.zarr/a"), "r")[...].tolist() == expected


def test_without_protection_a_new_run_observes_afresh_and_drops_later_frames(start_job, tmp_path):
    body = """
        a = job.array("a", 600, np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", ["time", "x"])
        output.write()
        for value in [1, 2] if job.observe(lambda: os.path.exists("gate")) else [10]:
            for step in job.once():
                step.update(a)[...] = value
            output.write()
        stand("gate")
    """
    (tmp_path / "gate").touch()
    flags = "--shape 2x2 --local 2 --protect off"
    command = gated(tmp_path, body)
    job = start_job(flags, *command, env=PYTHON_ENV)
    await_ranks(tmp_path, "gate", range(4))
    job.kill()
    (tmp_path / "gate").unlink()
    assert zarr.load(str(tmp_path / "out.zarr/a"))[:, 0].tolist() == [0, 1, 2]
    again = start_job(flags, *command, directory=job.directory, env=PYTHON_ENV)
    assert again.finish().status == 0, again.stderr
    assert zarr.load(str(tmp_path / "out.zarr/a")).tolist() == [[0] * 600, [10] * 600]


def cut_power_at_gate(job, folder, saved):
    wait_until((folder / "arrived").exists, "the gate")
    job.wait_for(lambda status: status["saved"] == saved, "the job save")
    job.kill()
    (folder / "gate").unlink()


def write_beyond_a_save(start_job, folder, names, before, then=""):
    """Cuts the power after two writes that rest on an observed value. Returns how to resume."""
    body = f"""
        a, b = job.array("a", 60, np.int64), job.array("b", 60, np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", {names})
        for _ in range({before}):
            output.write()
        for step in job.supersteps(100):
            step.update(a)[...] += 1
        stand("resumed")
        if job.observe(lambda: os.path.exists("gate")):
            for step in job.once():
                step.relayout(a, polder.Layout(a.bounds, [[1, 2, 3, 4, 5]]))
            output.write()
            output.write()
        open("arrived", "w").close()
        stand("gate")
        {then}
    """
    (folder / "gate").touch()
    flags, command = f"{PROTECTED} --save-every job=100", gated(folder, body)
    job = start_job(flags, *command, env=PYTHON_ENV)
    await_ranks(folder, "gate", range(6))
    cut_power_at_gate(job, folder, 100)
    return lambda flag="": start_job(
        f"{flags} {flag}", *command, directory=job.directory, env=PYTHON_ENV
    )


def stored(folder):
    is_shown = (folder / "out.zarr/a/.zarray").exists()
    return zarr.load(str(folder / "out.zarr/a")).ravel()[::60].tolist() if is_shown else None


@pytest.mark.parametrize("names", [["x"], ["time", "x"]])
def test_a_resume_takes_back_no_write(start_job, tmp_path, names):
    frame = ", frame=2" if "time" in names else ""
    then = f'polder.zarr.read(job, b, "out.zarr/a"{frame}); job.print(job.get(a, 0), job.get(b, 0))'
    resume = write_beyond_a_save(start_job, tmp_path, names, 1, then)
    shown = stored(tmp_path)
    result = resume().finish()
    assert (result.status, result.stdout) == (0, "100 100\n" * 6), result.stderr
    assert stored(tmp_path) == shown == ([0, 100, 100] if frame else [100])


@pytest.mark.parametrize("before", [0, 1])
@pytest.mark.parametrize("names", [["x"], ["time", "x"]])
def test_a_changed_run_drops_later_writes_at_once(start_job, tmp_path, names, before):
    resume = write_beyond_a_save(start_job, tmp_path, names, before)
    (tmp_path / "resumed").touch()
    (tmp_path / "resumed.0").unlink()
    job = resume(AFRESH)
    await_ranks(tmp_path, "resumed", [0])
    left = [0] if before and "time" in names else None
    assert stored(tmp_path) == left
    (tmp_path / "resumed").unlink()
    result = job.finish()
    assert stored(tmp_path) == left
    if before and not left:
        assert result.status == 1 and "delete that folder and resume" in result.stderr
        shutil.rmtree(tmp_path / "out.zarr/a")
        result = resume().finish()
    assert result.status == 0, result.stderr


def test_a_pods_own_write_waits_for_what_other_pods_observed(start_job, tmp_path):
    body = """
        a = job.pod_array("a", 6, np.int64)
        seed = job.state("seed", np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", ["time", "x"])
        throw = lambda: int.from_bytes(os.urandom(4), "little")
        for epoch in job.once():
            epoch.broadcast(seed, epoch.observe(throw), 0)
        for epoch in job.once():
            for _ in epoch.pod.supersteps(2 if job.rank >= 3 else 0):
                for step in job.pod.once():
                    step.update(a)[...] += step.get(seed) + step.observe(throw)
                output.write()
            stand("end")
    """
    (tmp_path / "end").touch()
    command = gated(tmp_path, body)
    job = start_job(NO_SAVES, *command, env=PYTHON_ENV)
    await_ranks(tmp_path, "end", range(6))
    job.kill()
    shown = zarr.load(str(tmp_path / "out.zarr/a_pod1")).tolist()
    shutil.rmtree(tmp_path / "out.zarr")
    (tmp_path / "end").unlink()
    again = start_job(NO_SAVES, *command, directory=job.directory, env=PYTHON_ENV).finish()
    assert again.status == 0, again.stderr
    assert len(shown) == 2 and zarr.load(str(tmp_path / "out.zarr/a_pod1")).tolist() == shown


@pytest.mark.parametrize("flag", ["", AFRESH])
@pytest.mark.parametrize("first, second", [([2], [1]), ([], [1, 2]), ([1, 2], [])])
def test_a_resume_decides_otherwise_only_on_drafts_that_were_not_shown(
    start_job, tmp_path, first, second, flag
):
    for name in "gate", "drafts", *(f"stands-{label}" for label in first):
        (tmp_path / name).touch()
    options, command = f"{PROTECTED} --save-every job=100", (program("framer"), tmp_path)
    job = start_job(options, *command)
    cut_power_at_gate(job, tmp_path, 100)
    for label in first:
        (tmp_path / f"stands-{label}").unlink()
    for label in second:
        (tmp_path / f"stands-{label}").touch()
    assert start_job(f"{options} {flag}", *command, directory=job.directory).finish().status == 0
    expected = first if first and not flag else second
    assert zarr.load(str(tmp_path / "out.zarr/a"))[:, 0, 0].tolist() == [0, *expected]
    assert not [*tmp_path.glob("out.zarr/a/.draft*")]


def test_a_mosaic_refuses_tiles_that_overlap(start_job, tmp_path):
    for name in "drafts", "overlap":
        (tmp_path / name).touch()
    result = start_job("--shape 3 --protect off", program("framer"), tmp_path).finish()
    assert result.status == 1 and "must hold each cell once" in result.stderr


def test_frames_go_on_after_a_take_over(start_job, tmp_path):
    (tmp_path / "gate").touch()
    flags, command = f"{PROTECTED} --save-every job=30", (program("framer"), tmp_path)
    job = start_job(flags, *command)
    cut_power_at_gate(job, tmp_path, 30)
    (tmp_path / "heir").touch()
    heir = start_job(f"{flags} --accept-changed-program", *command, directory=job.directory)
    assert heir.finish().status == 0
    assert zarr.load(str(tmp_path / "out.zarr/a"))[:, 0].tolist() == list(range(10))


def test_frames_outlast_a_new_layout(run_script, tmp_path):
    result = run_script(
        f"""
        heat = job.array("heat", (40, 40), np.int64)
        frames = polder.zarr.Output(job, heat, "{tmp_path / 'out'}", ["time", "y", "x"])
        for epoch in job.supersteps(3):
            for step in job.once():
                rows, columns = np.mgrid[job.tile(heat)]
                step.overwrite(heat)[...] = 1600 * epoch.number + 40 * rows + columns
            frames.write()
            for step in job.once():
                step.relayout(heat, polder.Layout(heat.bounds, [[5, 20, 30 + epoch.number], []]))
        """
    )
    assert result.status == 0, result.stderr
    assert zarr.open(tmp_path / "out")["heat"][...].ravel().tolist() == list(range(4800))


def test_xarray_reads_an_array_that_replaced_its_own(run_script, tmp_path):
    old = xarray.Dataset({"heat": (("x"), np.ones(40))})
    old.to_zarr(tmp_path / "out", encoding={"heat": {"chunks": 7}}, consolidated=True)
    result = run_script(
        f"""
        heat = job.array("heat", 40, np.float64)
        for step in job.once():
            step.overwrite(heat)[...] = np.r_[job.tile(heat)]
        polder.zarr.Output(job, heat, "{tmp_path / 'out'}", ["x"]).write()
        """
    )
    assert result.status == 0, result.stderr
    with pytest.warns(RuntimeWarning, match="consolidated"):
        new = xarray.open_zarr(tmp_path / "out", chunks=None)
    assert new["heat"].values.tolist() == list(range(40))


READ = 'polder.zarr.read(job, water, "{folder}/current/water")'
DECLARE = 'output = polder.zarr.Output(job, water, "{folder}/state", ["x"])'


@pytest.mark.parametrize(
    "lines", [[READ, DECLARE], [DECLARE, READ], [DECLARE, "output.write()", READ, "output.write()"]]
)
def test_writing_what_was_read_is_refused(run_script, tmp_path, lines):
    zarr.save_array(str(tmp_path / "state/water"), np.arange(1, 9))
    (tmp_path / "current").symlink_to("state")
    body = "\n".join(['water = job.array("water", 8, np.int64)', *lines])
    result = run_script(body.format(folder=tmp_path))
    assert result.status == 1 and "Write to another store" in result.stderr
    if "output.write()" not in lines:
        assert zarr.load(str(tmp_path / "state/water")).tolist() == list(range(1, 9))


@pytest.mark.parametrize("counts", [(1, 3), (3, 1), (3, 0)])
def test_two_outputs_share_a_store(run_script, tmp_path, counts):
    body = f"""
        a = job.array("a", 8, np.int64)
        for count in {counts}:
            output = polder.zarr.Output(job, a, "{tmp_path}/out", ["x"])
            for _ in range(count):
                for step in job.once():
                    step.update(a)[...] += 1
                output.write()
    """
    result = run_script(body)
    assert result.status == 0, result.stderr
    assert zarr.load(str(tmp_path / "out/a")).tolist() == [sum(counts)] * 8


def test_a_job_that_reads_what_it_wrote_finishes(start_job, tmp_path):
    body = """
        a, b = job.array("a", 8, np.int64), job.array("b", 8, np.int64)
        output = polder.zarr.Output(job, a, "out", ["x"])
        for _ in range(3):
            for step in job.supersteps(2):
                step.update(a)[...] += 1
            output.write()
        polder.zarr.read(job, b, "out/a")
        job.print(job.get(b, 0))
    """
    options = "--shape 3 --local 3 --save-every job=1"
    result = start_job(options, *gated(tmp_path, body), env=PYTHON_ENV).finish()
    assert (result.status, result.stdout) == (0, "6\n" * 3), result.stderr


@pytest.mark.parametrize("fate", ["gone", "replaced by another job's"])
def test_a_resume_needs_its_earlier_frames(start_job, tmp_path, fate):
    body = """
        a = job.array("a", 8, np.int64)
        output = polder.zarr.Output(job, a, "out", ["time", "x"])
        output.write()
        for step in job.supersteps(2000):
            stand("between")
            time.sleep(0.05 if os.path.exists("slow") else 0)
        output.write()
    """

    def start(name):
        command = gated(tmp_path, body)
        return start_job("--shape 2 --local 1", *command, directory=tmp_path / name, env=PYTHON_ENV)

    (tmp_path / "slow").touch()
    job = start("own")
    await_ranks(tmp_path, "between", range(2))
    job.launcher.terminate()
    assert job.finish().status == 75
    (tmp_path / "slow").unlink()
    (tmp_path / "out").rename(tmp_path / "moved")
    assert fate == "gone" or start("other").finish().status == 0
    result = start("own").finish()
    assert result.status == 1 and f"has written are {fate}" in result.stderr
    shutil.rmtree(tmp_path / "out", ignore_errors=True)
    (tmp_path / "moved").rename(tmp_path / "out")
    assert start("own").finish().status == 0
    assert zarr.load(str(tmp_path / "out/a")).shape == (2, 8)
