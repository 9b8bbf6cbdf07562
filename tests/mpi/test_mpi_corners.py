"""Rarely used calls, and orders of calls."""

import re

import pytest

from local_cluster import run, wait_until
from mpi_programs import CALM, build, inside, needs_image

pytestmark = needs_image

THREE = f"--shape 3 --local 1 {CALM}"


@pytest.fixture(scope="module")
def corners(tmp_path_factory):
    return build(tmp_path_factory.mktemp("corners"), "polder-mpicxx", "corners.cpp")


@pytest.mark.parametrize(
    "case, answer",
    [
        ("wildcards", "1 1 2 2 3 3 4 4 5 5 6 6"),
        ("sends_and_sleeps", "7"),
        ("polls_beside_a_send", "7"),
        ("counts_and_statuses", "1 77"),
        ("absolute_addresses", "9 6"),
        ("rare_types", "2 5 0 7 18"),
    ],
)
def test_the_answer(start_job, tmp_path, corners, case, answer):
    result = start_job(THREE, corners, case, prefix=inside(tmp_path / "home")).finish()
    assert (result.status, result.stdout.split()) == (0, answer.split()), result.stderr


def test_no_timing_shows_in_a_cancel(start_job, corners):
    fast, slow = (
        start_job(THREE, corners, "cancels", env=env).finish() for env in ({}, {"SLOW": "1"})
    )
    assert len(fast.stdout.split()) == 40 and fast.stdout == slow.stdout


def test_no_job_save_moves_a_message(start_job, corners):
    command = f"--shape 2x3 --local 6 {CALM}", corners, "hint_between_pods"
    fast, slow = start_job(*command).finish(), start_job(*command, env={"DAWDLES": "1"}).finish()
    assert int(fast.stdout) == int(slow.stdout)


@pytest.mark.parametrize("shape", ["2x3", "6"])
def test_a_crash_of_the_program_loses_no_line_of_another_rank(start_job, corners, shape):
    job = start_job(f"--shape {shape} --local 6 {CALM}", corners, "crashes_beside_a_printer")
    result = job.finish()
    shown = re.findall(r"line (\d+)$", result.stdout + result.stderr, re.MULTILINE)
    assert (result.status, list(map(int, shown))) == (1, list(range(1, 41)))


@pytest.mark.xfail(strict=True, reason="a pod's loop ends by a count")
def test_a_stop_ends_the_loops_of_pods(start_job, corners):
    job = start_job(f"--shape 3x1 --local 1 {CALM}", corners, "slow_pods")
    wait_until(lambda: "step 10." in job.stderr, "the pods' own loops")
    job.launcher.terminate()
    result = job.finish()
    assert result.status == 75 and "step 399." not in result.stderr


def test_a_pop_leaves_the_area_that_is_pushed_after_it(tmp_path):
    assert run(build(tmp_path, "polder-bspcc", "regrown.c")).stdout == "7\n"


def test_a_wrapper_may_replace_the_preloaded_libraries(start_job, corners):
    result = start_job(THREE, "env", "LD_PRELOAD=libm.so.6", corners, "sends_and_sleeps").finish()
    assert (result.status, result.stdout) == (0, "7\n"), result.stderr
