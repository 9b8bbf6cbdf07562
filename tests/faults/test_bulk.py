"""No size of collective, message, read or output keeps a machine from its heartbeats."""

import pytest

from faults.injuries import crash, members, rollbacks, wait_until_whole
from local_cluster import program

WORDS = {
    "gather": 3_000_000,
    "broadcast": 15_000_000,
    "messages": 3_000_000,
    "lines": 1_000_000,
    "box": 15_000_000,
    "points": 3_000_000,
}


@pytest.mark.parametrize("kind", WORDS)
def test_one_large_call_costs_no_machine(start_job, kind):
    job = start_job("--shape 2x3 --local 6", program("bulky"), kind, WORDS[kind])
    result = job.finish()
    assert result.status == 0, result.stderr
    assert rollbacks(job.status()) == [0, 0]
    lines = 6 * WORDS[kind] if kind == "lines" else 0
    assert result.stdout == "".join(f"{number}\n" for number in range(lines))


def test_a_replay_gets_large_gathers_again(start_job):
    job = start_job("--shape 2x3 --local 6 --spares 1", program("bulky"), "gather", 50_000, 400)
    job.wait_for_superstep(5)
    with job.held():
        crash(members(wait_until_whole(job), 1)[:1])
    result = job.finish()
    assert result.status == 0, result.stderr
    assert rollbacks(job.status()) == [0, 1]
