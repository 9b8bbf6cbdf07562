"""Simulated schedules that once showed a bug."""

import pytest

from local_cluster import program, run

SEEDS = [9550, 20032441, 20044601, 20035261, 20051535, 30000869, 30025685, 30055908, 30090053]
SEEDS += [30137175, 30165561, 30191743, 30265670, 40048464, 40144309, 50009649]
SEEDS += [60043973, 61006698, 62021296, 62073871, 62140924, 2924]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_schedule_keeps_the_rules_of_saves(seed):
    assert run(program("polder-sim"), "--seed", seed, "--jobs", 1).status == 0


@pytest.mark.parametrize("seed", [71000155, 71002275])
def test_a_dead_disk_that_is_first_used_late_halts_the_job(seed):
    faults = ["drain", "several drains", "dead disk", "hung disk", "crash"]
    assert run(program("polder-sim"), "--seed", seed, "--jobs", 1, "--favour", *faults).status == 0


CUTS = "power cut,stop,long cut,full disk,dead disk,crash of a pod,hung disk"


@pytest.mark.parametrize("schedule", [[3587], [22334, "--favour", CUTS]], ids=["frozen", "cut off"])
def test_an_evicted_root_may_repeat_a_line_after_the_finish_erased_its_causes(schedule):
    assert run(program("polder-sim"), "--jobs", 1, "--seed", *schedule).status == 0


def test_a_resume_may_let_lines_stand_on_a_cause_log_that_only_a_spare_has():
    faults = "sick machine,crash of neighbours,crash of a pod,crash"
    assert run(program("polder-sim"), "--seed", 700991, "--jobs", 1, "--favour", faults).status == 0


def test_a_machine_that_misses_the_halt_after_a_stall_of_storage_ends_by_itself():
    assert run(program("polder-sim"), "--seed", 7752, "--jobs", 1).status == 0


def test_a_machine_may_leave_before_its_mates_have_entered_the_first_view():
    assert run(program("polder-sim"), "--seed", 9718, "--jobs", 1).status == 0
