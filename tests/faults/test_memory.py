"""A machine takes five times its state and its log's budget, however a default array is used."""

from pathlib import Path

import pytest

from faults.gauges import memory_bytes
from local_cluster import program

MACHINE_MEMORY = Path(__file__).parents[2] / "bench" / "machine-memory"
PROCESSES_MIB = 64  # an agent, a worker and a keeper, with no state
SUPERSTEPS = {"rewrite": 12, "update": 12, "mix": 12, "boxes": 50, "points": 200, "stream": 3}


@pytest.mark.parametrize("pattern", SUPERSTEPS)
def test_no_pattern_of_access_passes_the_bound(start_job, pattern):
    state_mib = 32
    budget_mib = 3 * state_mib  # as by default for larger states
    job = start_job(
        f"--shape 2x3 --local 6 --log-budget {budget_mib}MiB",
        *[program("hoarder"), pattern, state_mib, SUPERSTEPS[pattern]],
        prefix=[MACHINE_MEMORY],
    )
    result = job.finish()
    assert result.status == 0, result.stderr
    peaks_mib = [int(word) for word in result.stdout.rpartition(":")[2].split()]
    assert len(peaks_mib) == 6 and min(peaks_mib) > 2 * state_mib
    assert max(peaks_mib) <= 5 * state_mib + budget_mib + PROCESSES_MIB


def test_the_status_gives_the_budget_and_all_the_memory(start_job):
    state = 100 << 20
    job = start_job(
        "--shape 2x2 --local 2 --protect off", program("hoarder"), "points", state >> 21, 10**9
    )

    def is_true(status):
        told = sum(machine["memory_bytes"] for machine in status["machines"])
        return told == pytest.approx(memory_bytes(job), rel=0.15)

    job.wait_for_superstep(3)
    for machine in job.wait_for(is_true, "the true figure")["machines"]:
        assert machine["log_budget_bytes"] == pytest.approx(3 * state, rel=0.05)
        assert machine["memory_bytes"] > 2 * state
