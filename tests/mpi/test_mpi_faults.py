"""Unchanged programs give MPICH's results through crashes, stops and power cuts."""

import math
import shutil
import signal

import pytest

from local_cluster import run, signal_processes
from mpi_programs import (
    CALM,
    ON_OWN_DISK,
    TWO_PODS,
    build,
    build_both,
    crash_every_pod,
    files_in,
    inside,
    needs_image,
    rounds_in,
    run_mpich,
    stop,
    through_faults,
    wait_for_work,
)

pytestmark = needs_image


@pytest.fixture
def gate(tmp_path, monkeypatch):
    """The programs go on until this file appears."""
    monkeypatch.setenv("STOP_FILE", str(tmp_path / "stop"))
    return tmp_path / "stop"


def finish(job, gate):
    gate.touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    return result.stdout


@pytest.mark.parametrize("seed", [1, 2])
def test_a_random_program(start_job, tmp_path, seed):
    ours, theirs = build_both(tmp_path, "mpicc", "random.c", "-O1")
    output = through_faults(start_job, tmp_path / "ours", ours, 0, seed)
    assert output == run_mpich(tmp_path / "theirs", 6, theirs, rounds_in(output), seed)
    assert files_in(tmp_path / "ours") == files_in(tmp_path / "theirs")


def test_the_state_of_libraries(start_job, tmp_path):
    words = "libraries.cpp libraries.f90 -fopenmp -fstack-protector-all -lgfortran".split()
    ours, theirs = build_both(tmp_path, "mpicxx", *words)
    output = through_faults(start_job, tmp_path / "ours", ours, 0, script='exec "$@" < <(seq 9999)')
    numbers = run("seq", 9999).stdout
    assert output == run_mpich(tmp_path / "theirs", 6, theirs, rounds_in(output), stdin=numbers)
    assert files_in(tmp_path / "ours") == files_in(tmp_path / "theirs")


def test_files_are_written_once(start_job, tmp_path, gate):
    ours, theirs = build_both(tmp_path, "mpicc", "files.c")
    prefix = inside(tmp_path / "ours")
    job = start_job(TWO_PODS, ours, 0, "shared", prefix=prefix)
    wait_for_work(job)
    job.crash_in_pod(0)  # while the other pod keeps what it has added to the same files
    job.wait_for(lambda status: status["pods"][0]["rollbacks"] > 0)
    crash_every_pod(job)
    wait_for_work(job)
    job.kill()
    job = start_job(TWO_PODS, ours, 0, "shared", prefix=prefix, directory=job.directory)
    run_mpich(tmp_path / "theirs", 6, theirs, rounds_in(finish(job, gate)), "shared")
    found, expected = files_in(tmp_path / "ours"), files_in(tmp_path / "theirs")
    assert sorted(found.pop("at-once")) == sorted(expected.pop("at-once"))
    assert found == expected


def test_files_follow_a_rank_to_another_disk(start_job, tmp_path, gate):
    ours, theirs = build_both(tmp_path, "mpicc", "files.c")
    job = start_job(TWO_PODS, *ON_OWN_DISK, ours, 0, "own", prefix=inside(tmp_path / "ours"))
    crash_every_pod(job)
    wait_for_work(job)
    run_mpich(tmp_path / "theirs", 6, theirs, rounds_in(finish(job, gate)), "own")
    # The latest version of each file counts, as with --collect.
    folders = sorted(tmp_path.glob("ours/*/rank*"), key=lambda one: (one / "log").stat().st_size)
    assert len(folders) >= 8
    for folder in folders:
        left_out = shutil.ignore_patterns("draft")
        shutil.copytree(folder, tmp_path / "all" / folder.name, ignore=left_out, dirs_exist_ok=True)
    assert files_in(tmp_path / "all") == files_in(tmp_path / "theirs")


def test_bsplib(start_job, tmp_path):
    ours = build(tmp_path, "polder-bspcc", "bsplib.c")
    output = through_faults(start_job, tmp_path / "ours", ours, script='exec "$@" <<< 5')
    processes = [f"process {number} of 5" for number in range(5)]
    assert output.splitlines() == ["6 available", *processes, "alone again"]


def test_a_pod_runs_ahead_and_rolls_back_alone(start_job, tmp_path, gate):
    ours = build(tmp_path, "polder-mpicc", "pods.c")
    job = start_job(f"{TWO_PODS} {CALM} --save-every pod=128", ours, prefix=inside(tmp_path))
    status = job.wait_for(lambda now: now["pods"] and now["pods"][0]["superstep"] > 0, "pod loops")
    machines = [machine for machine in status["machines"] if machine["pod"] == 0]
    workers = [worker["pid"] for machine in machines for worker in machine["workers"]]
    signal_processes(workers, signal.SIGSTOP)
    loop_end = math.ceil(status["pods"][0]["superstep"] / 512) * 512
    job.wait_for(lambda now: now["pods"][1]["saved"] >= loop_end and now["pods"][1]["protected"])
    job.crash_in_pod(1)
    job.wait_for(lambda now: now["pods"][1]["rollbacks"] > 0)
    signal_processes(workers, signal.SIGCONT)
    assert finish(job, gate) == "seen\n"
    assert job.status()["pods"][0]["rollbacks"] == 0


def test_a_resume_needs_the_same_program(start_job, tmp_path, gate):
    ours = build(tmp_path, "polder-mpicc", "random.c")
    options = f"--shape 2 --local 1 {CALM}"
    job = start_job(options, ours, 0, 1, prefix=inside(tmp_path))
    stop(job)
    build(tmp_path, "polder-mpicc", "random.c", "-O1")
    how = {"prefix": inside(tmp_path), "directory": job.directory}
    result = start_job(f"{options} --accept-changed-program", ours, 0, 1, **how).finish()
    assert result.status == 1
    assert f"{ours} has changed since the save" in result.stderr
    build(tmp_path, "polder-mpicc", "random.c")
    assert "rounds" in finish(start_job(options, ours, 0, 1, **how), gate)


def test_no_timing_shows_in_wildcards_or_in_the_order_of_lines(start_job, tmp_path):
    ours = build(tmp_path, "polder-mpicc", "uneven.c")

    def calmly(rounds, seed):
        return start_job(f"--shape 2x3 --local 1 {CALM}", ours, rounds, seed).finish().stdout

    assert calmly(220, 0) == calmly(220, 0x3F00) == calmly(220, 0x1526) != ""
    output = through_faults(start_job, tmp_path / "ours", ours, 0, 0x3F00)
    assert output == calmly(rounds_in(output), 0)


def test_a_resume_names_a_file_that_has_changed_or_is_lost(start_job, tmp_path, gate):
    ours = build(tmp_path, "polder-mpicc", "copier.c")
    home, old_home = tmp_path / "home", tmp_path / "old"

    def start(text):
        prefix = inside(home)
        (home / "input").write_text(text * 100_001)
        options = f"--shape 1 --local 1 --save-every job=25 {CALM}"
        return start_job(options, ours, prefix=prefix, directory=tmp_path / "job")

    stop(start("a"))
    assert "input has changed since the program read it" in start("b").finish().stderr
    home.rename(old_home)
    assert "goes on with output, but this machine lacks" in start("a").finish().stderr
    shutil.copy2(old_home / "output", home)
    rounds = int(rounds_in(finish(start("a"), gate)))
    assert (home / "output").read_bytes()[2 << 20 :] == b"a" * (rounds - 1)


def test_a_failure_that_a_resume_repeats_names_the_remedy(start_job, tmp_path, gate):
    ours = build(tmp_path, "polder-mpicc", "copier.c")

    def start():
        how = {"prefix": inside(tmp_path), "directory": tmp_path / "job"}
        return start_job(f"--shape 1 --local 1 --save-every job=25 {CALM}", ours, **how)

    (tmp_path / "input").touch()
    stop(start())
    (tmp_path / "broken").touch()
    assert start().finish().stdout == "broken\n"
    (tmp_path / "broken").unlink()
    gate.touch()
    assert "mended a file since, pass --accept-changed-inputs" in start().finish().stderr
