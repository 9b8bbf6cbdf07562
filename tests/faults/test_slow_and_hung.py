"""Long work is ended at most once, and a worker that hangs is ended whoever waits for it."""

import pytest

from local_cluster import program, run, wait_until

HANG = "kept the others waiting"


@pytest.fixture
def start_toiler(start_job, tmp_path):
    def start(options, plot, seconds=4):
        options += " --hung-after 2 --dead-after 10"
        return start_job(options, program("toiler"), plot, seconds, tmp_path)

    return start


def test_two_slow_ranks_do_not_end_each_others_second_try(start_toiler):
    job = start_toiler("--shape 6 --local 6 --spares 1", "two")
    assert job.finish().status == 0
    assert job.stderr.count("rank 0 toils") in (1, 2)
    assert job.stderr.count("rank 5 toils") in (1, 2)


def test_only_the_first_of_equally_long_supersteps_is_ended(start_toiler):
    job = start_toiler("--shape 3 --local 3 --spares 1 --save-every job=1", "every")
    assert job.finish().status == 0
    assert job.stderr.count(HANG) <= 1


def test_a_program_that_crashes_after_long_work_fails(start_toiler):
    result = start_toiler("--shape 4 --local 4 --spares 1", "crash").finish()
    assert result.status == 1
    assert "SIGSEGV" in result.stderr.rpartition("failed")[2]


@pytest.mark.long
def test_a_machine_that_returns_waits_for_the_second_try(start_toiler):
    """It is kept out for 30 s, and a move would wait 15 s for a save."""
    job = start_toiler("--shape 3 --local 3", "once", seconds=55)
    assert job.finish().status == 0
    assert job.stderr.count("rank 0 toils") in (1, 2)


@pytest.mark.long
def test_the_machine_where_a_superstep_hung_gets_no_seat_before_the_second_try(start_toiler):
    """The replay takes longer than the 30 s for which that machine is kept out."""
    job = start_toiler("--shape 3 --local 3 --save-every job=100000", "mount", seconds=40)
    assert job.finish().status == 0


@pytest.mark.parametrize("rank", [0, 1, 2])
def test_a_pod_of_two_machines_has_its_second_try_on_the_other(start_toiler, tmp_path, rank):
    job = start_toiler("--shape 3 --local 3 --no-respawn", "gated mount", seconds=rank)
    status = job.wait_for(lambda now: now["pods"] and now["pods"][0]["protected"])
    job.signal_machine(next(machine for machine in status["machines"] if not machine["root"]))
    job.wait_for(lambda now: now["pods"][0]["rollbacks"])
    (tmp_path / "go").mkdir()
    assert job.finish().status == 0 and HANG in job.stderr


@pytest.mark.xfail(strict=True, reason="on one machine, no worker waits for it")
def test_a_worker_that_hangs_at_its_exit_is_ended(start_toiler):
    result = start_toiler("--shape 4 --local 1", "exit").finish(20)
    assert result.status == 0 and "rank 3," in result.stderr


def test_a_frozen_owner_of_an_array_on_demand_is_ended(start_toiler):
    result = start_toiler("--shape 2x3 --local 6 --spares 1", "owner").finish()
    assert (result.status, result.stdout) == (0, "4\n")
    assert HANG in result.stderr


def test_a_pod_that_hangs_as_a_whole_rolls_back(start_toiler, tmp_path):
    job = start_toiler("--shape 2x3 --local 6 --spares 1", "pod")
    wait_until(lambda: HANG in job.stderr, "a rollback")
    (tmp_path / "go").mkdir()
    assert job.finish().status == 0


@pytest.mark.parametrize("seed", [5820003934, 5820006822])
def test_a_simulated_owner_that_hangs_is_ended(seed):
    faults = "drain,several drains,crash,sick machine,stop,power cut,freeze,crash of neighbours"
    assert run(program("polder-sim"), "--seed", seed, "--jobs", 1, "--favour", faults).status == 0
