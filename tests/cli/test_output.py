"""Output is slow or fails, but is never lost or garbled: on one host, and over ssh."""

import contextlib
import os
import subprocess
import time

import pytest

from lab import HEAD, Ssh, open_lab
from local_cluster import program, wait_until
from scripted import PYTHON_ENV, script

HALTED = 75

# Longer than a silent machine lives, and than a launcher waits for agents to exit.
STALL_SECONDS = 6


def chatter(supersteps, lines, width, *more):
    return [program("chatter"), supersteps, lines, width, *more]


def numbered(count, width):
    return [f"{number} {'x' * width}" for number in range(count)]


@pytest.fixture(params=["local", "ssh"])
def start(request, start_job, tmp_path):
    """Starts the job, with the shell's `redirection`."""
    with contextlib.ExitStack() as stack:
        options, prefix, directory = ["--shape", "3", "--local", "3"], [], tmp_path / "job"
        if request.param == "ssh":
            if os.geteuid() != 0:
                pytest.skip("making hosts out of namespaces takes root")
            lab = stack.enter_context(open_lab(tmp_path, list("abc")))
            (lab.work / "hosts").write_text("a\nb\nc\n")
            options = ["--shape", "3", "--hosts", "hosts", "--ssh", Ssh(lab).command]
            prefix, directory = lab.on(HEAD), lab.work / "job"

        def start_with(redirection, command):
            shell = ["sh", "-c", f'exec "$@" {redirection}', "-", *prefix]
            return start_job(options, *command, directory=directory, prefix=shell)

        yield start_with


@pytest.fixture
def pipe(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    return tmp_path / "pipe"


def read_after_a_stall(job, pipe):
    with pipe.open() as reader:
        job.wait_for(lambda status: status["state"] != "starting")
        time.sleep(STALL_SECONDS)
        return reader.read().splitlines()


def faults(job):
    return [event for event in job.events() if event["kind"] == "fault"]


def test_a_stalled_reader_gets_each_line_once_and_costs_no_machine(start, pipe):
    job = start(f"> {pipe}", chatter(40, 1000, 100))
    assert read_after_a_stall(job, pipe) == numbered(40_000, 100)
    assert job.finish().status == 0 and not faults(job)


@pytest.mark.parametrize("lines, width", [(30_000, 10), (10, 20_000)], ids=["many", "long"])
def test_a_stalled_reader_of_standard_error_loses_nothing(start, pipe, lines, width):
    job = start(f"2> {pipe}", chatter(1, lines, width, "stderr"))
    seen = read_after_a_stall(job, pipe)
    assert job.finish().status == 0 and not faults(job)
    for rank in range(3):
        mark = f"[pod 0 rank {rank}] {rank}:"
        said = [line.removeprefix(mark) for line in seen if line.startswith(mark)]
        assert said == numbered(lines, width)


def test_an_output_that_takes_nothing_halts_and_the_resume_prints_all(start):
    command = chatter(20, 10, 50)
    halted = start("> /dev/full", command).finish()
    assert halted.status == HALTED
    assert "cannot write to standard output: No space left" in halted.stderr.splitlines()[-1]
    resumed = start("", command).finish()
    assert resumed.status == 0 and resumed.stdout.splitlines() == numbered(200, 50)


def test_a_disk_that_fills_up_gets_whole_lines_and_the_resume_the_rest(start, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("mounting a small disk takes root")
    disk, command = tmp_path / "small", chatter(200, 10, 100)
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", disk], check=True)
    try:
        assert start(f"> {disk}/out", command).finish().status == HALTED
        first = (disk / "out").read_text()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
    assert (first + start("", command).finish().stdout).splitlines() == numbered(2000, 100)


def test_a_job_outlives_its_reader_and_says_where_the_lines_are(start, pipe):
    job = start(f"> {pipe}", chatter(20, 10, 50))
    pipe.open().close()
    result = job.finish()
    assert result.status == 1 and "unread-output" in result.stderr.splitlines()[-1]
    assert job.status()["state"] == "finished"
    assert (job.directory / "unread-output").read_text().splitlines() == numbered(200, 50)


def test_messages_that_cannot_be_written_are_kept(start):
    job = start("2> /dev/full", chatter(1, 2, 5, "stderr"))
    assert job.finish().status == 0
    assert (job.directory / "unread-messages").stat().st_mode & 0o077 == 0
    kept = (job.directory / "unread-messages").read_text().splitlines()
    assert "[pod 0 rank 2] 2:1 xxxxx" in kept and kept[-1] == "polder: finished"


def test_a_stop_with_lines_on_their_way_repeats_none(start, pipe):
    command = chatter(3000, 50, 100)
    job = start(f"> {pipe}", command)
    with pipe.open() as reader:
        first = [reader.readline()]
        job.launcher.terminate()

        def has_read_all():
            first.append(reader.read(100_000))
            return not first[-1]

        wait_until(has_read_all, "the end of the lines")
    assert job.finish().status == HALTED
    lines = ("".join(first) + start("", command).finish().stdout).splitlines()
    assert lines == numbered(150_000, 100)


def test_a_closed_standard_output_is_no_other_file(start_job):
    job = start_job("--shape 2", *chatter(2, 2, 5), prefix=["sh", "-c", 'exec "$@" >&-', "-"])
    assert job.finish().status == HALTED
    assert (job.directory / "lock").read_bytes() == b""


def test_unread_messages_do_not_grow_without_bound(start_job, tmp_path):
    body = """
        import sys
        for step in job.supersteps(1300):
            print(step.number, "e" * 30_000, file=sys.stderr)
        print("the last", file=sys.stderr)
    """
    shell = ["sh", "-c", 'exec "$@" 2> /dev/full', "-"]
    job = start_job("--shape 1", *script(tmp_path, body), env=PYTHON_ENV, prefix=shell)
    assert job.finish().status == 0
    sizes = [path.stat().st_size for path in job.directory.glob("unread-messages*")]
    assert len(sizes) == 2 and max(sizes) < 17 << 20
    assert "the last" in (job.directory / "unread-messages").read_text()
