"""No process of a machine that has been evicted changes a file, whenever it wakes."""

import contextlib
import os
import signal
import textwrap
from pathlib import Path

import pytest

from faults.injuries import members, rollbacks, signal_all, wait_until_protected
from faults.test_shared_files import PRELUDE, folder  # noqa: F401
from local_cluster import has_exited, signal_processes, wait_until
from mpi_programs import build, needs_image
from scripted import PYTHON_ENV, script

ONE_POD = "--shape 3 --local 3 --spares 1 --dead-after 3 --save-every job=1000"

# Each writes 1 for ever, once it has told its process's number.
SHELL = "exec 3<>level; echo $$ >../writer; while :; do echo -n 1 1<>level; done"
WRITERS = {
    "descriptor": "while True: os.pwrite(file, b'1', 0)",
    "mapping": "while True: cells[0] = 49",
    "child": f"subprocess.run(['sh', '-c', '{SHELL}'])",
    "unheard child": f"subprocess.run(['/bin/sh', '-c', '{SHELL}'], env={{}})",
}
LINGERS = """
    if job.rank == 2:
        file = os.open("level", os.O_RDWR)
        cells = np.memmap("level", mode="r+")
    for step in job.supersteps(4):
        if (step.number, job.rank) == (1, 2) and not os.path.exists("../paused"):
            if "child" not in "{name}":
                write("../writer", f"{{os.getpid()}}\\n")
            {writer}
        if job.rank == 2:
            os.pwrite(file, b"%d" % step.number, 0)
        if step.number == 3:
            gate("go")
"""


def start(folder, body, options=ONE_POD):  # noqa: F811
    command = script(folder.path, PRELUDE + textwrap.dedent(body))
    folder.job = folder.start_job(options, *command, env=PYTHON_ENV, directory=folder.path / "job")
    return folder.job


def start_writer(folder, name):  # noqa: F811
    """Returns the pod's machines and the process that writes."""
    level, writer = folder.path / "out/level", folder.path / "writer"
    level.write_text(".")
    job = start(folder, LINGERS.format(name=name, writer=WRITERS[name]))
    wait_until(lambda: level.read_text() == "1", "the writer")
    machines = members(wait_until_protected(job), 0)
    folder.open("paused")
    return machines, int(writer.read_text())


@pytest.mark.parametrize("name", WRITERS)
def test_a_machine_that_wakes_in_the_middle_of_a_change_writes_nothing(folder, name):  # noqa: F811
    (*_, victim), writer = start_writer(folder, name)
    level = folder.path / "out/level"
    signal_all([victim], signal.SIGSTOP)
    folder.await_gate("go", ranks=3)
    signal_processes([writer], signal.SIGCONT)  # before its agent can hear of the eviction
    wait_until(lambda: has_exited(writer) or level.read_text() != "3", "the writer's end")
    signal_all([victim], signal.SIGCONT)
    folder.open("go")
    assert folder.finish() == {"level": "3"}


def test_a_child_does_not_outlive_the_rollback_of_its_worker(folder):  # noqa: F811
    machines, writer = start_writer(folder, "child")
    signal_all(machines[:1], signal.SIGKILL)
    folder.await_gate("go", ranks=3)
    assert has_exited(writer)
    folder.open("go")
    assert folder.finish() == {"level": "3"}


@needs_image
def test_an_mpi_program_that_wakes_after_the_finish_writes_nothing(start_job, tmp_path):
    level = tmp_path / "level"
    lingerer = build(tmp_path, "polder-mpicc", "lingerer.c")
    job = start_job(ONE_POD, lingerer, prefix=["env", "-C", tmp_path])
    wait_until(lambda: level.exists() and level.read_text() == "1", "the first level")
    with job.held():
        victim = members(wait_until_protected(job), 0)[-1]
        assert level.read_text() == "1"
        signal_processes([victim["pid"]], signal.SIGSTOP)
    worker = victim["workers"][0]["pid"]
    signal_all([victim], signal.SIGSTOP)
    wait_until(lambda: level.read_text() == "3", "the last level")
    assert has_exited(worker)
    assert job.finish().status == 0 and level.read_text() == "3"


def test_a_job_that_is_suspended_again_and_again_only_rolls_back(folder):  # noqa: F811
    body = """
        log = open(f"log-{job.rank}", "w")
        for step in job.supersteps(3):
            log.write(str(step.number))
            if step.number == 1:
                gate("go")
        log.close()
    """
    job = start(folder, body, "--shape 3 --local 3 --dead-after 2 --save-every job=1000")
    for times in range(1, 5):  # more than a machine may lose workers
        folder.await_gate("go", ranks=3 * times)
        workers, everybody = job.processes(b"POLDER_CHANNEL="), job.processes()
        signal_processes(everybody, signal.SIGSTOP)
        wait_until(lambda: all(map(has_exited, workers)), "the leases to lapse")
        signal_processes(everybody, signal.SIGCONT)
    folder.open("go")
    assert folder.finish() == {f"log-{rank}": "012" for rank in range(3)}
    assert "lapsed" in job.stderr and "sick" not in job.stderr


def test_a_worker_that_has_closed_its_files_holds_no_lease(folder):  # noqa: F811
    body = """
        write(f"head-{job.rank}", "0")
        for step in job.supersteps(2):
            gate("go")
    """
    job = start(folder, body)
    folder.await_gate("go", ranks=3)
    machines = wait_until_protected(job)["machines"]

    def is_wired(machine):
        for details in Path(f"/proc/{machine['pid']}/fdinfo").iterdir():
            with contextlib.suppress(OSError):
                if int(details.read_text().split()[3], 8) & os.O_ASYNC:
                    return True
        return False

    wait_until(lambda: not any(map(is_wired, machines)), "the leases to be given back")
    fuses = fuses_of(job)
    assert len(fuses) == 3
    signal_processes(fuses, signal.SIGKILL)  # as a lapse does
    wait_until(lambda: all(map(has_exited, fuses)), "their end")
    folder.open("go")
    assert len(folder.finish()) == 3 and rollbacks(job.status()) == [0]


def fuses_of(job):
    def is_fuse(pid):
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/comm").read_text() == "polder-fuse\n"

    return list(filter(is_fuse, job.processes()))
