"""A stencil's fields as global arrays, on real processes and from each language."""

import signal

import numpy as np
import pytest
import xarray

from local_cluster import program, wait_until
from scripted import PROTECTED, PYTHON_ENV, script

PLAIN = "--shape 2x2 --local 4 --protect off"


def test_drifters_move_as_numpy_has_it(start_job):
    size, numbers = 97, np.arange(1000)
    y, x, level = numbers * 37 % size, numbers**2 % size, np.zeros((size, size), int)
    for _ in range(20):
        for _ in range(10):
            old = np.pad(level, 1)
            level = (
                4 * level + old[:-2, 1:-1] + old[2:, 1:-1] + old[1:-1, :-2] + old[1:-1, 2:]
            ) // 8
        down = level[(y + 1) % size, x] < level[y, (x + 1) % size]
        y, x = (y + down) % size, (x + ~down) % size
        np.add.at(level, (y, x), 10_000)
    result = start_job(PLAIN, program("example-drifters"), size, 20).finish()
    assert result.stdout.endswith(f"sum of rows {y.sum()}\n"), result.stderr


def test_c_steps_a_stencil_from_zarr_to_zarr(start_job, tmp_path):
    cells = np.arange(2000).reshape(40, 50)
    xarray.Dataset({"start": (("y", "x"), cells)}).to_zarr(tmp_path / "in.zarr")
    paths = tmp_path / "in.zarr" / "start", tmp_path / "out.zarr"
    result = start_job(PLAIN, program("c-stencil"), *paths).finish()
    assert sorted(result.stdout.splitlines()) == ["3 visits", "heard 3"], result.stderr
    cells[0, 0] += cells.size
    for _ in range(3):
        cells = np.pad(cells, [(1, 0), (0, 0)])[:-1] + np.arange(50)
    frames = xarray.open_zarr(paths[1], consolidated=False, chunks=None)["cells"].values
    assert np.array_equal(frames, [0 * cells, cells])


def test_a_line_does_not_take_what_was_read_to_the_disks(start_job, tmp_path):
    body = """
        grid = polder.Stencil(job, "grid", (1000, 1000), 1)
        heat = grid.field(np.float32)
        for step in job.once():
            step.put(heat, (job.rank, 999), step.observe(lambda: 1))
        for step in job.once():
            step.print(step.get(heat, np.s_[:, :]).sum())
        job.fail("so that the files stay")
        """
    job = start_job(PROTECTED, *script(tmp_path, body), env=PYTHON_ENV)
    assert job.finish().stdout == "6.0\n" * 6
    files = [path.read_bytes() for path in tmp_path.rglob("*-*-*") if path.is_file()]
    assert max(len(file) for file in files if file.startswith(b"polder causes")) < 100_000


@pytest.mark.parametrize("victim", [0, 1])
def test_reads_and_adds_are_right_through_a_crash_in_each_pod(start_job, tmp_path, victim):
    """The job goes on until its gate opens, and every worker checks each read against NumPy."""
    gate = tmp_path / "gate"
    body = f"""
        import os
        grid = polder.Stencil(job, "grid", (60, 70), 1)
        heat, is_open = grid.field(np.int64), job.state("is open", np.int32)
        copy, fetched = job.list("copy", np.int64), job.list("fetched", np.int64)
        def kernel(cells):
            cells.write(heat)[...] = cells.read(heat)[:-2, 1:-1] + cells.read(heat)[1:-1, 2:]
        for step in job.once():
            step.set(copy, np.zeros(60 * 70, np.int64))
        for step in job.supersteps():
            grid.advance(3, kernel)
            cells = step.get(copy).reshape(60, 70)
            for _ in range(3):
                cells = np.pad(cells, 1)[:-2, 1:-1] + np.pad(cells, 1)[1:-1, 2:]
            points = np.random.default_rng(step.number).integers(0, 60, (job.ranks, 20, 2))
            own = points[job.rank]
            assert np.array_equal(step.get(heat, own), cells[own[:, 0], own[:, 1]])
            step.add(heat, own, 1)
            step.fetch(fetched, heat, own)
            np.add.at(cells, (points[..., 0], points[..., 1]), 1)
            step.set(copy, cells)
            step.print(6 * step.number + job.rank)
            step.min(is_open, int(step.observe(lambda: os.path.exists({str(gate)!r}))))
            step.wait()
            assert np.array_equal(step.get(fetched), cells[own[:, 0], own[:, 1]])
            if step.get(is_open):
                step.end_loop()
        """
    job = start_job(PROTECTED, *script(tmp_path, body), env=PYTHON_ENV)

    def wait_for_more_supersteps():
        goal = job.stdout.count("\n") + 60
        wait_until(lambda: job.stdout.count("\n") >= goal or job.launcher.poll(), "more lines")

    for pod in 1, 0:
        wait_for_more_supersteps()
        wait_until(lambda: all(each["protected"] for each in job.status()["pods"]), "protection")
        machines = [each for each in job.status()["machines"] if each["pod"] == pod]
        job.signal_machine(sorted(machines, key=lambda each: not each["root"])[victim])
        wait_until(lambda: job.status()["pods"][pod]["rollbacks"] >= 1, "the rollback")
    wait_for_more_supersteps()
    gate.touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    numbers = [int(line) for line in result.stdout.split()]
    if victim == 0:  # the root's crash may repeat the lines that were on their way
        numbers = list(dict.fromkeys(numbers))
    assert numbers == list(range(len(numbers))) and len(numbers) % 6 == 0


@pytest.mark.parametrize("kind", ["field", "array"])
def test_a_partner_answers_reads_while_their_owner_is_dead(start_job, tmp_path, kind):
    """The machine is not evicted until the other pod has read all cells, for the first time.

    The field is published with its boundary. The array is published late, as the pod's loop opens,
    and so before the pod's save.
    """
    body = f"""
        import os, time
        os.chdir({str(tmp_path)!r})
        if {kind == "field"}:
            grid = polder.Stencil(job, "grid", (600, 700), 1)
            heat = grid.field(np.int64)
            grid.advance(3, lambda cells: cells.write(heat).fill(3))
        else:
            heat = job.array("heat", (600, 700), np.int64, access=polder.Access.OPEN_ON_DEMAND)
            for step in job.once():
                step.update(heat)[...] = 3
        for step in job.once():
            step.add(heat, np.mgrid[:600:50, :700:50].reshape(2, -1).T, 1)
        for step in job.pod.supersteps(2):
            (grid.own(step).write(heat) if {kind == "field"} else step.update(heat))[...] = 0
        open(f"ready-{{job.rank}}", "w").close()
        while not os.path.exists("gate"):
            time.sleep(0.01)
        if job.rank < 3:
            cells = np.full((600, 700), 3)
            cells[::50, ::50] += 6
            for tile in (job.tile(heat, rank) for rank in (3, 4, 5)):
                assert np.array_equal(job.get(heat, tile), cells[tile])
            open(f"read-{{job.rank}}", "w").close()
        """
    options = f"{PROTECTED} --dead-after 600 --save-every pod=1"
    job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
    wait_until(lambda: len(list(tmp_path.glob("ready-*"))) == 6, "the boundary")
    status = job.wait_for(
        lambda now: now["pods"]
        and all(pod["protected"] and pod["saved"] == pod["superstep"] > 1 for pod in now["pods"])
    )
    victim = [each for each in status["machines"] if each["pod"] == 1][1]
    job.signal_machine(victim, signal.SIGSTOP)
    (tmp_path / "gate").touch()
    wait_until(lambda: len(list(tmp_path.glob("read-*"))) == 3, "the reads")
    assert job.status()["pods"][1]["rollbacks"] == 0
    job.signal_machine(victim)
    result = job.finish()
    assert result.status == 0, result.stderr
