"""Simulated schedules that show an open bug, or once did."""

import pytest

from local_cluster import program, run

OPEN = {
    20032441: "blank-replacement-passes-for-a-lost-voter",
    20044601: "spare-without-voters-lends-a-job-its-id",
    20035261: "two-seeds-about-the-copies-of-a-job-save",
    20051535: "two-seeds-about-the-copies-of-a-job-save",
}


def expected_to_fail(seed):
    return pytest.param(seed, marks=pytest.mark.xfail(strict=True, reason=OPEN[seed]))


@pytest.mark.parametrize("seed", [9550, *map(expected_to_fail, OPEN)])
def test_a_schedule_keeps_the_rules_of_saves(seed):
    assert run(program("polder-sim"), "--seed", seed, "--jobs", 1).status == 0
