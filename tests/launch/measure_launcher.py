"""Launches many machines on 16 hosts with real sshd, as a user who may have 4,096 threads, and says
what that costs the launching machine. The agents run as root, so they do not count.

It takes the whole host, so it runs only by name:

    POLDER_MACHINES=1024 python3 -m pytest -s tests/launch/measure_launcher.py -k test_launch

`test_steps` counts the steps that a real Slurm is asked for.
"""

import contextlib
import os
import re
import shutil
import time
from pathlib import Path

import pytest

from lab import HEAD, Ssh, start_slurm
from launch.test_blocks import calls_by_path
from launch.test_tree import shows_all

MACHINES = int(os.environ.get("POLDER_MACHINES", 64))
USER = 61235  # has no other process
SECONDS = 5


@pytest.fixture
def host_letters():
    return [f"h{number}" for number in range(16)]


def as_the_user(lab):
    """The words that run a command on the head node."""
    users = lab.folder / "passwd"
    users.write_text(Path("/etc/passwd").read_text() + f"modeller:x:{USER}:{USER}::/:/bin/sh\n")
    lab.run(HEAD, "mount", "--bind", users, "/etc/passwd")
    for path in (lab.work, lab.folder / "user_key"):
        shutil.chown(path, USER)
    for folder in (lab.folder, *lab.folder.parents[:2]):
        folder.chmod(folder.stat().st_mode | 0o011)
    ids = f"--reuid={USER} --regid={USER} --clear-groups"
    return [*lab.on(HEAD), *f"prlimit --nproc=4096 setpriv {ids}".split()]


def use_of_the_user():
    """The threads and the KiB of each process, by its id."""
    use = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if f"\nUid:\t{USER}\t" in (process / "status").read_text():
                kib = re.findall(r"Pss: +(\d+)", (process / "smaps_rollup").read_text())[0]
                use[process.name] = len(os.listdir(process / "task")), int(kib)
    return use


def test_launch(lab, start_job, ticker):
    (lab.work / "hosts").write_text("\n".join(f"root@{name}" for name in lab.names))
    options = f"--shape {MACHINES // 16}x16 --machines {MACHINES} --dead-after 60 --page off"
    words = [
        *options.split(),
        "--hosts",
        "hosts",
        "--collect",
        "results",
        "--ssh",
        Ssh(lab).command,
    ]
    began = time.monotonic()
    job = start_job(words, *ticker.command, directory=lab.work / "job", prefix=as_the_user(lab))
    while not job.stdout:
        assert job.launcher.poll() is None, job.stderr
        time.sleep(0.1)
    print(f"\n{MACHINES} machines: the first line after {time.monotonic() - began:.1f} s")
    time.sleep(SECONDS)
    use = use_of_the_user()
    threads, kib = map(sum, zip(*use.values(), strict=True))
    calls = sum(str(lab.work) in call for call in calls_by_path(lab, HEAD, use, SECONDS))
    print(
        f"The launching machine has {len(use)} processes, {threads} threads and {kib // 1024} MiB, "
        f"and makes {calls / SECONDS / MACHINES:.1f} calls by path for each machine and second"
    )
    assert len(job.status()["machines"]) == MACHINES
    assert ticker.finish(job) == ticker.LINES
    assert len(os.listdir(lab.work / "results/ranks")) == MACHINES


@pytest.mark.parametrize("host_letters", [[f"n{n}" for n in range(count)] for count in (6, 12, 24)])
def test_steps(lab, start_job, ticker):
    slurm, nodes = start_slurm(lab), len(lab.names)
    lost = lab.names[-nodes // 6 :]

    def requests():
        figures = lab.run(HEAD, "env", f"SLURM_CONF={slurm['SLURM_CONF']}", "sdiag")
        return int(re.findall(r"REQUEST_JOB_STEP_CREATE.*?count:(\d+)", figures)[0])

    salloc = [*lab.on(HEAD), "salloc", f"--nodes={nodes}", "--no-kill"]
    options = f"--shape {nodes - len(lost)} --spares {len(lost)} --dead-after 10"
    job = start_job(options, *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc)
    job.wait_for(shows_all(nodes))
    counts = [requests()]
    for host in lost:
        lab.power_off(host)
    for _ in range(3):
        time.sleep(30)
        counts.append(requests() - counts[0])
    print(f"\n{nodes} nodes: {counts[0]} to start. {len(lost)} lost, by each 30 s: {counts[1:]}")
    assert ticker.finish(job) == ticker.LINES
