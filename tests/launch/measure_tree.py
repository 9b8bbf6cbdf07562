"""Launches on many hosts with real sshd, and says what that costs the launching machine.

It takes the whole host, so it runs only by name:

    POLDER_HOSTS=1000 python3 -m pytest -s tests/launch/measure_tree.py
"""

import contextlib
import os
import re
import time
from pathlib import Path

import pytest

from lab import HEAD, RoutedLab, Ssh, open_lab

HOSTS = int(os.environ.get("POLDER_HOSTS", 100))
POD_SIZE = 16


@pytest.fixture
def lab(tmp_path):
    with open_lab(tmp_path, [f"h{number}" for number in range(HOSTS)], RoutedLab) as lab:
        yield lab


def use_of_head(job):
    """Its processes, their seconds of processor time, and their MiB."""
    head, count, ticks, kib = os.readlink(f"/proc/{job.launcher.pid}/ns/net"), 0, 0, 0
    for process in (Path(f"/proc/{pid}") for pid in job.processes()):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/net") == head:
                count += 1
                ticks += sum(map(int, (process / "stat").read_text().split()[13:15]))
                kib += int(re.findall(r"Pss: +(\d+)", (process / "smaps_rollup").read_text())[0])
    return count, ticks / os.sysconf("SC_CLK_TCK"), kib // 1024


def test_launch(lab, start_job, ticker):
    (lab.work / "hosts").write_text("\n".join(lab.names))
    options = f"--shape {HOSTS // POD_SIZE}x{POD_SIZE} --spares {HOSTS % POD_SIZE} --dead-after 30"
    options += f" --hosts hosts --collect results {os.environ.get('POLDER_OPTIONS', '')}"
    words = [*options.split(), "--ssh", Ssh(lab).command]
    began = time.monotonic()
    job = start_job(words, *ticker.command, directory=lab.work / "job", prefix=lab.on(HEAD))
    while not job.stdout and job.launcher.poll() is None:
        time.sleep(0.1)
    start, start_cpu = time.monotonic() - began, use_of_head(job)[1]
    time.sleep(5)
    before, began = use_of_head(job)[1], time.monotonic()
    time.sleep(10)
    processes, after, mib = use_of_head(job)
    cores = (after - before) / (time.monotonic() - began)
    logins = lab.run(HEAD, "ss", "-Htn", "state", "established", "dport = 22").count("\n")
    print(
        f"\n{HOSTS} hosts: the first line after {start:.1f} s. The launching machine spent "
        f"{start_cpu:.1f} s on that, and then has {logins} logins, {processes} processes, "
        f"{mib} MiB and {cores:.2f} busy cores"
    )
    assert len(job.status()["machines"]) == HOSTS
    assert ticker.finish(job) == ticker.LINES
    assert len(os.listdir(lab.work / "results/ranks")) == HOSTS - HOSTS % POD_SIZE
