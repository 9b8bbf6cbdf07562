"""A C or C++ variable that a loop changes is kept, or its loss is named."""

import pytest

from faults.injuries import HALTED, members, polder, rollbacks, wait_until_protected
from local_cluster import program, run

TOTAL = f"{3 * 2000 * 2001 // 2}\n"
LOSS = "a replay left other values in array 'rain'"


@pytest.fixture
def start(start_job, tmp_path):
    def start(way, options=""):
        command = program("timekeeper"), "feeds-an-array", way, tmp_path
        return start_job(f"--shape 3 {options}", *command, directory=tmp_path / "job")

    return start


def stop_under_way(job):
    job.wait_for_superstep(3)
    polder("stop", job)
    assert job.finish().status == HALTED


@pytest.mark.parametrize("machines", [3, 1])
def test_a_resume_names_a_lost_variable_and_keeps_the_save(start, tmp_path, machines):
    stop_under_way(start("lost", "--local 3"))
    (tmp_path / "go").touch()
    for _ in range(2):
        result = start("lost", f"--local {machines}").finish()
        assert (result.status, result.stdout) == (1, "") and LOSS in result.stderr, result
    accepted = start("lost", f"--local {machines} --accept-changed-program")
    assert accepted.finish().status == 0 and accepted.status()["resumed_from"] >= 3


def test_a_kept_variable_outlives_a_stop(start, tmp_path):
    stop_under_way(start("kept", "--local 3"))
    (tmp_path / "go").touch()
    assert start("kept", "--local 3").finish().stdout == TOTAL


@pytest.mark.parametrize("way", ["lost", "kept"])
def test_a_drain_names_a_variable_unless_it_is_kept(start, tmp_path, way):
    job = start(way, "--local 3 --spares 1")
    leaving = members(wait_until_protected(job, also=lambda s: s["superstep"] >= 3), 0)[1]
    run(program("polder"), "drain", "--dir", leaving["dir"])
    if way == "kept":
        assert rollbacks(wait_until_protected(job, without=[leaving])) == [0]
        (tmp_path / "go").touch()
    result = job.finish()
    assert result.stdout == TOTAL if way == "kept" else LOSS in result.stderr, result


def test_a_save_does_not_wait_for_a_superstep_that_hangs(start, tmp_path):
    (tmp_path / "hang").touch()
    job = start("kept", "--local 3 --save-every job=5")
    job.wait_for(lambda status: status["saved"] == 5, "the save before the hang")
    job.kill()
    (tmp_path / "hang").rename(tmp_path / "go")
    assert start("kept", "--local 3").finish().stdout == TOTAL


def check(*command, options="--shape 2"):
    return run(program("polder"), "check", *options.split(), "--", *command)


@pytest.mark.parametrize(
    "kind, shape, words",
    [
        ("ends-a-loop", "2", "went on beyond"),
        ("is-set-last", "2", "what it wrote, sent or printed"),
        ("decides-on-a-line", "2x1", "did not write 'found'"),
        ("is-set-before-a-loop", "2", "its state 'result'"),
        ("reach", "2", "cell [40, 41] depends on cells beyond the stencil's reach"),
    ],
)
def test_check_finds_the_mistake_and_passes_its_cure(tmp_path, kind, shape, words):
    options = f"--shape {shape} --rollbacks 3"
    lost = check(program("timekeeper"), kind, "lost", tmp_path, options=options)
    assert lost.status == 1 and words in lost.stdout, lost
    kept = check(program("timekeeper"), kind, "kept", tmp_path, options=options)
    assert kept.status == 0, kept


def test_check_ends_although_the_program_hangs_after_a_rollback(tmp_path):
    result = check(program("timekeeper"), "is-waited-for", "lost", tmp_path)
    assert result.status == 1 and "stood still" in result.stdout, result


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_check_compares_what_printf_shows(stream):
    """Each line also has a number that differs from run to run."""
    options = "--shape 2 --rollbacks 3"
    lost = check(program("printing_sum"), "lost", stream, options=options)
    assert lost.status == 1 and "rank 0 wrote 'total 0 in process" in lost.stdout, lost
    assert check(program("printing_sum"), "kept", stream, options=options).status == 0


def test_check_leaves_out_the_lines_that_it_is_told_to():
    command = program("printing_sum"), "lost", "stdout"
    assert check(*command, options="--shape 1 --rollbacks 1 --ignore ^tot[a-z]+").status == 0
    assert check(*command, options="--shape 1 --ignore (").status == 2
