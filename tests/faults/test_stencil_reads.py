"""Reads in a program with a stencil are answered, whoever starts again and wherever owners wait."""

import pytest

from local_cluster import wait_until
from scripted import PYTHON_ENV, script

HEAD = """
    import os, sys, time

    def wait_for(name):
        while not os.path.exists(name):
            time.sleep(0.05)

    def stand_at_gate():
        print(f"rank {job.rank} has arrived", file=sys.stderr)
        wait_for("go")

    def kernel(part):
        part.write(cells)[...] = part.read(cells)[1:-1, 1:-1] + 1

    grid = polder.Stencil(job, "grid", (60, 60), 1)
    cells, total = grid.field(np.int64), job.state("total", np.int64)
"""


@pytest.fixture
def start(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda options, body: start_job(
        f"{options} --dead-after 20", *script(tmp_path, HEAD + body), env=PYTHON_ENV
    )


@pytest.fixture
def crash_at_gate(tmp_path):
    def crash(job, ranks, victim, saved):
        wait_until(
            lambda: all(f"rank {rank} has" in job.stderr for rank in range(ranks)), "the gate"
        )
        status = job.wait_for(
            lambda now: now["saved_in_memory"] >= saved
            and sum(len(machine["workers"]) for machine in now["machines"]) == ranks
            and all(pod["protected"] for pod in now["pods"])
        )
        (tmp_path / "crashed").touch()
        for machine in status["machines"]:
            if any(worker["rank"] == victim for worker in machine["workers"]):
                job.signal_machine(machine)
        job.wait_for(lambda now: now["pods"][-1]["rollbacks"])
        (tmp_path / "go").touch()
        return job.finish()

    return crash


LOADS_A_CONSTANT = """
    terrain = job.array("terrain", (60, 60), np.int64, access=polder.Access.{access})
    everywhere = slice(0, 60), slice(0, 60)
    bed = grid.constant(np.int64, lambda box: job.get(terrain, everywhere)[box])
    for step in job.once():
        step.overwrite(terrain)[...] = 2
    for step in job.supersteps(4):
        step.sum(total, grid.own(step).read(bed).sum())
    stand_at_gate()
    grid.advance(2, kernel)
    for step in job.once():
        step.sum(total, grid.own(step).read(bed).sum())
    if job.rank == 0:
        job.print(job.get(total))
"""


@pytest.mark.parametrize("access", ["OPEN", "OPEN_ON_DEMAND"])
def test_a_constant_is_loaded_again_from_owners_that_have_gone_on(start, crash_at_gate, access):
    options = "--shape 2x3 --local 6 --spares 1 --save-every job=3 --save-every pod=1000"
    job = start(options, LOADS_A_CONSTANT.format(access=access))
    result = crash_at_gate(job, ranks=6, victim=4, saved=3)
    assert (result.status, result.stdout) == (0, "7200\n"), result.stderr


# Rank 16 hangs below rank 0 in the barrier's tree, and gets old totals from that survivor.
OUTRUNS_ITS_READER = """
    gauges = job.array("gauges", 17, np.int64)
    for step in job.supersteps(4):
        step.put(gauges, job.rank, step.number + 1)
        if os.path.exists("crashed") and job.rank == 5 and step.number == 0:
            time.sleep(2)
        if job.rank == 5:
            step.set(total, step.get(total) + step.get(gauges, 16))
    stand_at_gate()
    grid.advance(1, kernel)
    if job.rank == 5:
        job.print(job.get(total))
"""


def test_an_owner_that_outruns_its_reader_in_a_replay_starts_again(start, crash_at_gate):
    job = start("--shape 17 --local 17 --spares 1 --save-every job=1000", OUTRUNS_ITS_READER)
    result = crash_at_gate(job, ranks=17, victim=9, saved=0)
    assert (result.status, result.stdout) == (0, "6\n"), result.stderr


# Only the log of rank 16 overflows, so it starts again beside rank 9, and keeps no passed round.
OUTRUNS_ITS_RECEIVER = """
    sums = job.array("sums", 17 * 1000, np.int64)
    for step in job.supersteps(30):
        if os.path.exists("crashed") and job.rank == 9 and step.number == 0:
            time.sleep(2)
        if job.rank == 16:
            for _ in range(10):
                step.add(sums, slice(9000, 10000), np.ones(1000, np.int64))
    stand_at_gate()
    grid.advance(1, kernel)
    for step in job.once():
        step.sum(total, step.read(sums).sum())
    if job.rank == 0:
        job.print(job.get(total))
"""


def test_so_does_a_sender_that_has_freed_what_its_receiver_has_yet_to_replay(start, crash_at_gate):
    options = "--shape 17 --local 17 --spares 1 --save-every job=1000 --log-budget 4M"
    result = crash_at_gate(start(options, OUTRUNS_ITS_RECEIVER), ranks=17, victim=9, saved=0)
    assert (result.status, result.stdout) == (0, "300000\n"), result.stderr


# Rank 0 is asleep by the time of the read, and waits for the halo of rank 1, its reader.
READS_BESIDE_A_HALO = """
    river = job.array("river", 40, np.int64, halo=1, access=polder.Access.CLOSED)
    grid.advance(3, kernel)
    for step in job.supersteps(3):
        if job.rank == 1:
            time.sleep(0.2)
            step.set(total, step.get(total) + step.get(cells, (0, 0)))
        step.write(river)[...] += 1
    if job.rank == 1:
        job.print(job.get(total))
"""


def test_an_owner_answers_while_it_waits_for_its_readers_halo(start):
    result = start("--shape 2x2 --local 2 --protect off", READS_BESIDE_A_HALO).finish()
    assert (result.status, result.stdout) == (0, "9\n"), result.stderr
