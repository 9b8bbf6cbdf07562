"""In a stencil, only the workers of a lost machine start again."""

import numpy as np
import pytest

from local_cluster import wait_until
from scripted import PYTHON_ENV, script

# Each worker notes its starts. It stands in its second advance while there is a file `gate`.
PROGRAM = """
    import os, sys, time
    open(f"started-{{job.rank}}-{{os.getpid()}}", "w").close()
    grid = polder.Stencil(job, "grid", (60, 60), 1, exchange_every=2, access=polder.Access.{access})
    cells, total = grid.field(np.int64), job.state("total", np.int64)
    if {reads}:
        array = job.array("array", 6, np.int64)

    def wait_at_gate():
        while os.path.exists("gate"):
            print(f"rank {{job.rank}} has arrived", file=sys.stderr)
            time.sleep(0.05)

    def kernel(part, is_second=False):
        if is_second and part.step >= {gate}:
            wait_at_gate()
        now = part.read(cells)
        part.write(cells)[...] = (now[:-2, 1:-1] + 2 * now[1:-1, 2:] + part.step + 1) % 1009

    grid.advance(20, kernel)
    for step in job.supersteps({collectives}):
        step.sum(total, 1)
    for step in job.supersteps({reads}):
        step.get(array, np.arange(6))
    grid.advance(20, lambda part: kernel(part, True))
    wait_at_gate()
    for step in job.once():
        step.sum(total, grid.own(step).read(cells).sum())
    if job.rank == 0:
        job.print(job.get(total))
"""


def serial_total():
    cells = np.zeros((60, 60), np.int64)
    for step in range(40):
        now = np.pad(cells, 1)
        cells = (now[:-2, 1:-1] + 2 * now[1:-1, 2:] + step % 20 + 1) % 1009
    return cells.sum()


NEVER = "--save-every job=1000 --save-every pod=1000"


@pytest.fixture
def restarts(start_job, tmp_path, monkeypatch):
    """Crashes a machine of the last pod at the gate, and counts the workers that start again."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gate").touch()

    def count(options, access="OPEN", collectives=0, reads=0, saved=0, gate=10):
        body = PROGRAM.format(access=access, collectives=collectives, reads=reads, gate=gate)
        options += " --local 6 --spares 1 --dead-after 20"
        job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
        wait_until(
            lambda: all(f"rank {rank} has arrived" in job.stderr for rank in range(6)), "the gate"
        )
        job.wait_for(lambda now: now["saved_in_memory"] >= saved)
        pods = job.wait_for(
            lambda now: len(now["machines"]) == 7 and all(p["protected"] for p in now["pods"])
        )["pods"]
        for mark in tmp_path.glob("started-*"):
            mark.unlink()
        job.crash_in_pod(len(pods) - 1)
        job.wait_for(lambda now: now["pods"][-1]["rollbacks"] and now["pods"][-1]["protected"])
        (tmp_path / "gate").unlink()
        result = job.finish()
        assert (result.status, result.stdout) == (0, f"{serial_total()}\n"), result.stderr
        return len([*tmp_path.glob("started-*")])

    return count


# With open fields, each advance begins with a boundary of all workers.
@pytest.mark.parametrize("access, collectives", [("CLOSED", 0), ("CLOSED", 1), ("OPEN", 0)])
def test_survivors_keep_their_state_also_if_the_pod_has_met_since_its_save(
    restarts, access, collectives
):
    assert restarts(f"--shape 2x3 {NEVER}", access, collectives) == 1


def test_they_do_with_a_save_from_within_the_advance(restarts):
    assert restarts("--shape 2x3 --save-every job=12 --save-every pod=1000", saved=12) == 1


def test_they_do_in_a_job_of_one_pod(restarts):
    assert restarts("--shape 6 --save-every job=1000", collectives=1, gate=0) == 1


def test_they_start_again_if_their_rounds_have_outgrown_the_log(restarts):
    assert (
        restarts("--shape 6 --save-every job=1000 --log-budget 64K", collectives=100, gate=0) == 6
    )


def test_they_start_again_if_they_have_read_an_array_within_the_pod(restarts):
    assert restarts(f"--shape 2x3 {NEVER}", reads=1, gate=20) == 3


# Rank 0 empties the file. Rank 1 fills it in the next superstep, when the replay has already begun.
TAKES_TURNS = """
    import os, pathlib, sys, time
    def wait_for(name):
        while not os.path.exists(name):
            time.sleep(0.01)

    grid = polder.Stencil(job, "grid", (60, 60), 1)
    if job.rank == 0 and os.path.exists("crashed"):
        wait_for("replay")
    for step in job.supersteps(2):
        if job.rank == step.number == 0:
            pathlib.Path("table").write_text("")
        if step.number == 1:
            print(f"rank {job.rank} has arrived", file=sys.stderr)
        if job.rank == step.number == 1:
            wait_for("fill")
            pathlib.Path("table").write_text("filled")
"""


def test_a_replay_that_writes_a_file_takes_the_survivors_back(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options = "--shape 3 --local 3 --spares 1 --save-every job=1000 --dead-after 20"
    job = start_job(options, *script(tmp_path, TAKES_TURNS), env=PYTHON_ENV)
    wait_until(lambda: job.stderr.count("has arrived") == 3, "the second superstep")
    job.wait_for(lambda now: len(now["machines"]) == 4 and now["pods"][0]["protected"])
    (tmp_path / "crashed").touch()
    job.signal_machine(next(one for one in job.status()["machines"] if one["root"]))
    wait_until(lambda: [event["kind"] for event in job.events()].count("kept") == 2, "survivors")
    (tmp_path / "fill").touch()
    wait_until((tmp_path / "table").read_text, "rank 1's write")
    (tmp_path / "replay").touch()
    assert job.finish().status == 0, job.stderr
    assert (tmp_path / "table").read_text() == "filled"
