"""Lines that a root has kept for want of a launcher are printed, or said to be missing."""

import os
import shutil

import pytest

from lab import HEAD, Ssh
from local_cluster import program, wait_until


@pytest.fixture
def launch(lab, start_job, ticker):
    ssh = Ssh(lab).command

    def start(options, hosts="abcd"):
        (lab.work / "hosts").write_text("\n".join(hosts))
        words = ["--shape", "4", *options.split(), "--hosts", "hosts", "--ssh", ssh]
        return start_job(words, *ticker.command, directory=lab.work / "job", prefix=lab.on(HEAD))

    return start


def keep_lines_and_stop(lab, job):
    """Returns the hosts other than the one that has kept them."""
    root = next(one["id"] for one in job.wait_for_superstep(2)["machines"] if one["root"])
    job.kill()
    disk = lab.run(root, "sh", "-c", "ps -eww -o args | grep -o '[-]-job-dir=[^ ]*'")
    lab.run(root, program("polder"), "stop", "--dir", disk.strip().partition("=")[2])
    for host in lab.names:
        wait_until(lambda: "--job-dir" not in lab.run(host, "ps", "-eww", "-o", "args"), "the end")
    return "abcd".replace(root, "")


@pytest.mark.parametrize("change", ["a new archive", "no mark"])
def test_missing_lines_are_named(lab, launch, ticker, change):
    first = launch("")
    others = keep_lines_and_stop(lab, first)
    if change == "no mark":  # as when the launcher is lost before it hears of the start
        for mark in first.directory.glob(".polder-printed-*"):
            os.remove(mark)
    ticker.release()
    result = launch(f"--archive {lab.shared}/archive" * ("archive" in change), others).finish()
    assert result.status == 1 and "are left out" in result.stderr


def test_printed_lines_are_not_missed_when_the_mark_is_lost(lab, launch, ticker):
    first = launch("")
    keep_lines_and_stop(lab, first)
    shutil.rmtree(first.directory)
    assert {*first.stdout.split(), *ticker.finish(launch(""))} == set(ticker.LINES)


def test_lines_in_a_shared_folder_that_no_agent_takes_are_printed(lab, launch, ticker):
    scratch = lab.shared / "scratch"
    first = launch(f"--scratch {scratch}")
    others = keep_lines_and_stop(lab, first)
    keeper = max(scratch.glob("disk*/output"), key=lambda path: path.stat().st_size).parent
    no_use = shutil.ignore_patterns("record", "saves")
    shutil.copytree(keeper, scratch / "disk9", symlinks=True, ignore=no_use)
    (keeper / "output").unlink()
    lines = ticker.finish(launch(f"--scratch {scratch}", others))
    assert {*first.stdout.split(), *lines} == set(ticker.LINES)


def test_a_resume_from_restored_hosts_prints_its_lines(lab, launch, ticker):
    def run_a_little():
        job = launch("")
        wait_until(lambda: job.stdout, "a line")
        job.launcher.terminate()
        assert job.finish().status == 75

    run_a_little()
    for host in lab.names:
        lab.run(host, "cp", "-a", "job", "backup")
    run_a_little()
    run_a_little()
    for host in lab.names:
        lab.run(host, "sh", "-ec", "rm -r job; mv backup job")
    assert ticker.finish(launch("--accept-older-save"))[-1:] == ticker.LINES[-1:]
