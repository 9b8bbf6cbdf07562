"""`--collect` after the launching machine has lost its folders."""

import os
import shutil
import signal

import pytest

from lab import HEAD, Ssh, stand_in_of
from local_cluster import program, wait_until


@pytest.fixture
def host_letters():
    return "abc"


@pytest.fixture
def launch(lab, start_job, ticker):
    (lab.work / "hosts").write_text("a\nb\nc\n")
    flags = ["--shape", "3", "--collect", "results", "--hosts", "hosts", "--ssh", Ssh(lab).command]

    def start(name, *options):
        command = [program("scribe"), ticker.command[1]]
        return start_job(
            [*flags, *options], *command, directory=lab.work / name, prefix=lab.on(HEAD)
        )

    return start


def frames_in(*folders):
    return {path.relative_to(one) for one in folders for path in one.glob("results/[012]/*")}


@pytest.mark.parametrize(
    "keeper, name, loses_results",
    [("scratch", "other", False), ("scratch", "job", True), ("archive", "other", False)],
)
def test_all_results_arrive_after_the_launchers_folders_were_lost(
    lab, launch, ticker, keeper, name, loses_results
):
    options = [f"--{keeper}", str((lab.work if keeper == "scratch" else lab.shared) / keeper)]
    disks = [lab.disk(host) for host in "abc"]
    first = launch("job", *options)
    machines = first.wait_for_superstep(3)["machines"]
    wait_until(lambda: frames_in(lab.work), "a collected frame")
    for pid in [first.launcher.pid, *(stand_in_of(first, one) for one in machines)]:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: len(frames_in(*disks) - frames_in(lab.work)) > 6, "frames that are due")
    disk = "scratch/disk0" if keeper == "scratch" else "job/disk0"
    lab.run("a", program("polder"), "stop", "--dir", disk)
    for host in "abc":
        wait_until(lambda: "--job-dir" not in lab.run(host, "ps", "-eww", "-o", "args"), "the halt")
    shutil.rmtree(first.directory)
    if loses_results:
        shutil.rmtree(lab.work / "results")

    again = launch(name, *options)
    ticker.finish(again)
    assert again.status()["resumed_from"] > 0
    assert frames_in(lab.work) == frames_in(*disks)
