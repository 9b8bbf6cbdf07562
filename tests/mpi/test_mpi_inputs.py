"""An MPI program's large input gets new time stamps."""

import contextlib
import os
from pathlib import Path

from local_cluster import wait_until
from mpi_programs import CALM, build, inside, needs_image, wait_for_work

pytestmark = needs_image


def readers_of_a_copy(job):
    readers = set()
    for pid in job.processes(b"POLDER_CHANNEL="):
        with contextlib.suppress(OSError):
            links = Path(f"/proc/{pid}/fd").iterdir()
            if any(".polder-inputs" in os.readlink(link) for link in links):
                readers.add(pid)
    return readers


def test_the_job_goes_back_once_and_then_reads_a_copy(start_job, tmp_path):
    rain = tmp_path / "rain"
    rain.write_text("1" * (5 << 20))
    command = build(tmp_path, "polder-mpicc", "first_byte.c"), "rain"
    how = {"prefix": inside(tmp_path), "env": {"STOP_FILE": str(tmp_path / "stop")}}
    job = start_job(f"--shape 3 --local 3 --save-every job=101 {CALM}", *command, **how)
    wait_for_work(job)
    rain.touch()
    wait_until(
        lambda: len(readers_of_a_copy(job)) == 3 or job.launcher.poll() is not None, "a copy"
    )
    rain.touch()
    wait_for_work(job)
    (tmp_path / "stop").touch()
    assert job.finish().status == 0
    assert [event["kind"] for event in job.events()].count("plan") == 2
    assert not [*job.directory.rglob(".polder-inputs")]
