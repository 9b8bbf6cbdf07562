"""Simulated schedules that show an open bug."""

import pytest

from local_cluster import program, run


@pytest.mark.xfail(strict=True, reason="rare-schedules-break-the-rules-of-saves")
@pytest.mark.parametrize("seed", [20032441, 20035261, 20044601, 20051535])
def test_a_schedule_keeps_the_rules_of_saves(seed):
    assert run(program("polder-sim"), "--seed", seed, "--jobs", 1).status == 0
