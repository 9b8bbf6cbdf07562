"""What a job has reported outlasts its halts, and flags that hold for one run act once."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest

from faults.injuries import members, polder, signal_all, spares, wait_until_protected
from local_cluster import run, signal_processes, wait_until
from scripted import PYTHON_ENV, script

HALTED = 75
IMPATIENT = "--cut-off-after 6"

# Until `gate` exists, it stays in the job's superstep 2.
LONG_SUPERSTEP = """
    import os, sys, time
    rate = int(open(sys.argv[1]).read())
    steps = int(sys.argv[2])
    count = job.state("count", np.int64)
    for epoch in job.supersteps(4):
        for step in epoch.pod.supersteps(steps if epoch.number == 2 else 5):
            time.sleep(0.1 if step.number > 30 else 0)
            while step.number == steps - 1 and not os.path.exists("gate"):
                time.sleep(0.1)
            step.set(count, step.get(count) + rate)
    if job.rank == 0:
        job.print(job.get(count))
"""


@pytest.fixture
def start(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("rate").write_text("1")
    command = [*script(tmp_path, LONG_SUPERSTEP), "rate"]

    def start_with(options="", steps=30):
        flags = "--shape 2x3 --local 6 --save-every job=1 --save-every pod=10"
        return start_job(
            f"{flags} {options}", *command, steps, directory=tmp_path / "job", env=PYTHON_ENV
        )

    return start_with


def halt(job):
    """By a stall of one pod, which loses no copy. Both have saved beyond the job save."""
    wait_until_protected(job, also=lambda status: status["saved"] == 2)

    def have_saved():
        saves = [event for event in job.events() if event["kind"] == "save"]
        return {save["pod"] for save in saves if save["superstep"] > 10} == {0, 1}

    wait_until(have_saved, "the pods' own saves")
    stalled = members(wait_until_protected(job), 1)
    signal_all(stalled, signal.SIGSTOP)
    wait_until(lambda: any(event["kind"] == "halt" for event in job.events()), "the halt")
    signal_all(stalled, signal.SIGCONT)
    assert job.finish().status == HALTED


def total(job):
    Path("gate").touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    return int(result.stdout)


def cut_power(job):
    wait_until_protected(job, also=lambda status: status["saved"] == 2)
    job.kill()


def test_drains_after_a_resumed_halt_leave_the_job_save_whole(start):
    halt(start(IMPATIENT, steps=100000))
    copies = list(Path("job").glob("m*/saves/*-superstep-2-*-seat-1"))
    line = min(copies, key=lambda path: int(path.name.split("-at-")[1].split("-")[0])).name
    job = start("--spares 1", steps=100000)
    for disk in [path.parents[1] for path in copies if path.name == line]:
        wait_until_protected(job, also=spares)
        assert polder("drain", job, disk.name).status == 0
        shutil.rmtree(disk, ignore_errors=True)
    cut_power(job)
    Path("rate").write_text("2")
    changed = start("--accept-changed-inputs", steps=100000)
    assert changed.wait_for_superstep(2)["resumed_from"] == 2


@pytest.mark.parametrize("rate", [1, 2])
def test_an_accept_flag_gives_up_a_halts_saves_only_for_a_change(start, rate):
    halt(start(IMPATIENT))
    Path("rate").write_text(str(rate))
    job = start("--accept-changed-inputs --accept-changed-program")
    assert total(job) == 10 + rate * 35
    assert ("may differ" in job.stderr) == (rate != 1)


def test_an_accept_flag_observes_afresh_what_has_failed_the_job_since_a_halt(start, tmp_path):
    count = "            step.set(count, step.get(count) + rate)\n"
    observe = """
            if epoch.number == 2 and step.number == 1:
                step.set(count, step.get(count) + job.observe(lambda: int(open("feed").read())))
            assert step.number < steps - 1 or step.get(count) > 0\n"""
    script(tmp_path, LONG_SUPERSTEP.replace(count, count + observe))
    Path("feed").write_text("-999")
    halt(start(IMPATIENT))
    Path("gate").touch()
    Path("feed").write_text("0")
    assert start().finish().status == 1
    assert total(start("--accept-changed-inputs")) == 45


def test_an_acceptance_outlasts_a_start_that_came_to_no_run(start):
    cut_power(start())
    Path("rate").write_text("2")
    job = start("--accept-changed-inputs --resume-attempts 3")
    children = Path(f"/proc/{job.launcher.pid}/task/{job.launcher.pid}/children")
    agents = wait_until(lambda: children.read_text().split()[2:] and children.read_text(), "agents")
    signal_processes([int(pid) for pid in agents.split()], signal.SIGKILL)
    assert total(job) == 10 + 2 * 35
    assert "Resuming" in job.stderr


def test_a_halt_says_to_leave_out_start_over(start):
    job = start(f"{IMPATIENT} --start-over")
    halt(job)
    assert "leave out --start-over" in job.stderr.splitlines()[-1]
    assert "--start-over" in polder("status", job).stdout


def test_start_over_spares_an_archived_save_whose_record_it_cannot_read(start):
    cut_power(start("--archive archive"))
    files = set(Path("archive/saves").iterdir())
    Path("archive/record").write_bytes(b"")
    Path("job").rename("away")
    Path("gate").touch()
    refused = start("--archive archive --start-over").finish()
    assert refused.status == 2 and set(Path("archive/saves").iterdir()) == files
    shutil.rmtree("job")
    Path("away").rename("job")
    assert total(start("--archive archive --start-over")) == 45
    assert not list(Path("archive/saves").iterdir())


@pytest.fixture
def make_read_only():
    if os.geteuid() != 0:
        pytest.skip("only root can mount")
    with contextlib.ExitStack() as mounts:

        def mount(folder):
            assert run("mount", "-o", "bind,ro", folder, folder).status == 0
            mounts.callback(run, "umount", "-l", folder)

        yield mount


def test_a_resume_leaves_out_a_read_only_disk(make_read_only, start, tmp_path):
    cut_power(start())
    make_read_only(tmp_path / "job/m4")
    assert total(start()) == 45


def test_a_dir_that_turns_read_only_halts_the_job(make_read_only, start):
    job = start(f"{IMPATIENT} --spares 1", steps=100000)
    victim = members(wait_until_protected(job, also=lambda status: status["saved"] == 2), 1)[:1]
    make_read_only(job.directory)
    signal_all(victim, signal.SIGKILL)  # so that the others write
    result = job.finish()
    assert result.status == HALTED and "job save at superstep 2" in result.stderr
