"""Simulated schedules that show an open bug, or once did."""

import pytest

from local_cluster import program, run

SEEDS = [9550, 20032441, 20044601, 20035261, 20051535, 30000869, 30025685, 30055908, 30090053]
SEEDS += [30137175, 30165561, 30191743, 30265670, 40048464, 40144309, 50009649]
SEEDS += [60043973, 61006698]
OPEN = [
    pytest.param(seed, marks=pytest.mark.xfail(strict=True, reason=bug))
    for seed, bug in [
        (62021296, "drained-machine-leaves-beside-a-dead-disk"),
        (62073871, "stranded-pod-halts-although-a-spare-could-come"),
        (62140924, "stranded-pod-halts-although-a-spare-could-come"),
    ]
]


@pytest.mark.parametrize("seed", [*SEEDS, *OPEN])
def test_a_schedule_keeps_the_rules_of_saves(seed):
    assert run(program("polder-sim"), "--seed", seed, "--jobs", 1).status == 0
