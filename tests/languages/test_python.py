"""The Python package, as programs under `polder run` see it."""

import pytest

from local_cluster import ROOT, run
from scripted import PROTECTED, PYTHON_ENV, finish_through_a_crash, script


def test_reads_and_writes_by_global_index(run_script):
    result = run_script(
        """
        grid = job.array("grid", (6, 8), np.int32, halo=[(1, 0), 2])
        far = job.array("far", polder.Layout((slice(-5, 2**36),)), np.float64)
        expected = np.arange(48).reshape(6, 8)
        for step in job.once():
            step.overwrite(grid)[...] = expected[job.tile(grid)]
            step.add(grid, (0, 0), 1)
            step.max_at(grid, np.s_[5:, :2], job.rank + 50)
            step.min_at(grid, [[2, 2], [3, 7]], [-job.rank, 100])
            step.put(far, [-5, 2**36 - 1], [1.5, job.rank])
        expected[0, 0], expected[5, :2], expected[2, 2] = 4, 53, -3
        assert (job.get(grid, np.s_[:, :]) == expected).all()
        assert job.get(grid, (2, 2)) == -3
        assert job.get(far, [2**36 - 1, -5]).tolist() == [1, 1.5]  # the outer level lands last
        assert job.owner(far, 2**36 - 1) == 3
        for step in job.once():
            rows, columns = job.tile(grid)
            padded = np.pad(expected, [(1, 0), (2, 2)])
            around = padded[rows.start : rows.stop + 1, columns.start : columns.stop + 4]
            assert np.array_equal(step.read(grid), around)
            assert np.shares_memory(step.read(grid), step.update(grid))
        for step in job.once():
            if job.rank == 0:
                step.update(far, np.s_[-4:-3])[1] = 7
        assert job.get(far, np.s_[:-2]).tolist() == [1.5, 7, 0]
        job.print("rank", job.rank)
        """
    )
    assert result.stdout == "rank 0\nrank 1\nrank 2\nrank 3\n", result.stderr


def test_arriving_with_some_cells_transfers_only_those(run_script):
    result = run_script(
        """
        cells = job.array("cells", 16, np.int64)
        job.transfer(0, cells.part(np.s_[0:4]), cells.part(np.s_[12:16]))
        for step in job.once():
            step.update(cells)[...] = job.rank + 1
            step.arrive_with(cells, [np.s_[0:1], np.s_[2:4]] if job.rank == 0 else [])
        if job.rank == 3:
            job.print(*job.get(cells, np.s_[12:]))
        """
    )
    assert result.stdout == "1 4 1 1\n", result.stderr


def test_a_new_layout_keeps_the_values(run_script):
    result = run_script(
        """
        grid = job.array("grid", (6, 8), np.int32)
        own = job.pod_array("own", 4, np.int32)
        expected = np.arange(48).reshape(6, 8)
        for step in job.once():
            step.overwrite(grid)[...] = expected[job.tile(grid)]
            step.relayout(grid, polder.Layout(grid.bounds, [[], np.array([1, 2, 7])]))
            step.relayout(own, lambda pod: polder.Layout(own.bounds, [[pod + 1]]))
        for step in job.once():
            assert np.array_equal(step.read(grid), expected[job.tile(grid)])
            step.print(step.read(grid).shape, step.read(own).shape)
        """
    )
    assert result.stdout == "(6, 1) (1,)\n(6, 1) (3,)\n(6, 5) (2,)\n(6, 1) (2,)\n", result.stderr


def test_collectives_messages_and_transfers(run_script):
    result = run_script(
        """
        total, least = job.state("total", np.float64), job.state("least", np.int64, 7)
        ranks, chosen = job.list("ranks", np.uint8), job.list("chosen", np.float32)
        mail = job.mailbox("mail", np.dtype([("x", "f8"), ("id", "i8")]))
        own = job.pod_array("own", lambda pod: 4 + pod, np.int64)
        job.transfer(0, own.part(np.s_[4:5], pod=1), own.part(np.s_[0:1], pod=0))
        assert job.get(least) == 7
        for step in job.pod.once():
            step.update(own)[...] = 10 + job.pod.index
        for step in job.once():
            step.set(ranks, [8])
            step.append(ranks, 9)
            assert step.get(ranks).tolist() == [8, 9]
            step.sum(total, [1e100, 1, -1e100])
            step.min(least, job.rank - 1)
            step.all_gather(ranks, job.rank)
            step.broadcast(chosen, [job.rank] * 2, root=2)
            step.send(mail, 3 - job.rank, [(0.5, job.rank)])
            step.arrive()
            step.wait()
            assert (step.get(total), step.get(least)) == (4, -1)
        assert job.get(ranks).tolist() == [0, 1, 2, 3] and job.get(chosen).tolist() == [2, 2]
        senders, letters = job.receive(mail)
        assert senders.tolist() == [3 - job.rank] and letters.tolist() == [(0.5, 3 - job.rank)]
        job.print(*job.get(own, np.s_[:2]))
        """
    )
    assert result.stdout == "11 10\n11 10\n11 11\n11 11\n", result.stderr


def test_break_and_return_pass_the_boundary_through_a_crash(start_job, tmp_path):
    body = """
        counts = job.array("counts", job.ranks, np.int64)

        def count_to(limit):
            for step in job.pod.supersteps():
                mine = step.update(counts)[:]
                mine += 1
                if step.number + 1 == limit:
                    return

        for epoch in job.supersteps():
            count_to(50)
            epoch.add(counts, 0, 1000)
            if job.rank == 0:
                epoch.print(epoch.number)
            if epoch.number == 99:
                break
        if job.rank == 0:
            job.print(*job.get(counts, np.s_[:]))
    """
    job = start_job(PROTECTED + " --save-every pod=37", *script(tmp_path, body), env=PYTHON_ENV)
    lines = finish_through_a_crash(job).stdout.splitlines()
    assert lines == [*map(str, range(100)), "605000" + " 5000" * 5]


def test_observed_values_come_back_after_a_crash(start_job, tmp_path):
    body = """
        import os
        mine, total = job.state("mine", np.int64), job.state("total", np.int64)
        heard = job.state("heard", np.int64)
        for epoch in job.supersteps(100):
            noise = epoch.observe(lambda: np.frombuffer(os.urandom(6), np.uint16).reshape(1, 3))
            assert noise.shape == (1, 3) and epoch.observe(lambda: 1.5) == 1.5
            for step in epoch.pod.supersteps(50):
                step.set(mine, step.get(mine) + noise.sum(dtype=np.int64))
            epoch.sum(total, 50 * noise.sum(dtype=np.int64))
            epoch.wait()
            epoch.set(heard, epoch.get(heard) + epoch.get(total))
            if job.rank == 0:
                epoch.print(epoch.number)
        for step in job.once():
            step.sum(total, step.get(mine))
        job.print(job.get(total) == job.get(heard))
    """
    job = start_job(PROTECTED + " --save-every pod=1037", *script(tmp_path, body), env=PYTHON_ENV)
    assert finish_through_a_crash(job).stdout.splitlines()[100:] == ["True"] * 6


def test_an_exception_ends_the_job_with_its_traceback(run_script):
    result = run_script(
        """
        def divide(by):
            return 1 // by
        for epoch in job.supersteps(9):
            for step in job.pod.supersteps(9):
                divide(job.rank != 2 or step.number != 5)
        """
    )
    assert result.status == 1
    for part in ["rank 2, in superstep 5", "Traceback", "in divide", "ZeroDivisionError"]:
        assert part in result.stderr


def test_stale_views_and_slices_reach_no_tile(run_script):
    result = run_script(
        """
        cells = job.array("cells", (8, 8), np.float64)
        for step in job.once():
            view = step.update(cells)
            part = view[1:][:, 1:].T
            kept = [step.read(cells)]
        for stale in view, part, kept[0]:
            for use in "stale[...] = 1", "stale[0, 0]", "stale + 1", "stale.sum()", "stale += 1":
                try:
                    exec(use)
                except (IndexError, TypeError, ValueError):
                    continue
                job.fail(f"{use} passed")
        for step in job.once():
            assert not step.read(cells).any()
        view * 2
        """
    )
    assert "polder view used after its superstep" in result.stderr


@pytest.mark.parametrize("arrival", ["arrive()", "arrive_with(cells, [])"])
def test_above_the_pod_a_view_lasts_until_wait(run_script, arrival):
    result = run_script(
        f"""
        cells = job.array("cells", 8, np.int64)
        for step in job.once():
            view = step.update(cells)
            step.{arrival}
            view += 1
            step.wait()
            step.print(step.get(cells, 2 * job.rank))
        for step in job.once():
            pass  # which prints those lines
        for step in job.once():
            view = step.update(cells)
            step.{arrival}
            step.wait()
            view * 2
        """
    )
    assert result.stdout == "1\n" * 4 and "polder view used after its superstep" in result.stderr


MISUSES = {
    "outlived the last superstep": "for s in job.once(): kept = [s.update(cells)[1:]]",
    "read-only": "for s in job.once(): s.read(cells)[0] = 1",
    "index [8] is out of range": "for s in job.once(): s.put(cells, 8, 1)",
    "expected integers": "for s in job.once(): s.put(cells, 0, 1.5)",
    "a reduction gives one value": "for s in job.once(): s.sum(cells, 1)",
    "handle of type State": "for s in job.once(): s.sum(0, 1)",
    "cannot be saved as bytes": "job.list('things', object)",
    "must be entered first": "polder.Job().once()",
    "after its superstep had ended": "for s in job.once(): pass\ns.put(cells, 0, 1)",
    "Catch it inside": "try:\n for s in job.once(): 1 / 0\nexcept ZeroDivisionError: pass",
}


@pytest.mark.parametrize("message", MISUSES)
def test_a_misuse_ends_the_job(run_script, message):
    result = run_script("cells = job.array('cells', 8, np.int64)\n" + MISUSES[message])
    assert result.status == 1
    assert message in result.stderr


def test_mypy_knows_element_types(tmp_path):
    body = """
        heat = job.array("heat", (4, 4), np.float32)
        for step in job.once():
            reveal_type(step.read(heat))
            step.sum(heat, 1)
    """
    cache = f"--cache-dir={tmp_path / 'cache'}"
    path = script(tmp_path, body)[-1]
    report = run("env", f"MYPYPATH={ROOT / 'python'}", "mypy", "--strict", cache, path).stdout
    assert "numpy.dtype[numpy.floating[numpy._typing._32Bit]]" in report
    assert "Found 1 error in 1 file" in report and 'Argument 1 to "sum"' in report, report
