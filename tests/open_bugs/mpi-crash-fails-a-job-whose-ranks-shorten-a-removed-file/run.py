"""One crash fails a job whose ranks share a removed file, if one has shortened it."""

from rig import CONTROL, Job, broken, bug, crash, right

from mpi_kit import (
    CALM,
    after_rollback,
    at_gate,
    build_mpi,
    folder,
    last_words,
    machine_of,
    open_gate,
)

program = [build_mpi("model.c")]


def start():
    return Job(
        "job",
        f"--shape 3 --local 3 --spares 1 --save-every job=100000 {CALM}",
        program,
        cwd=folder("out"),
    )


job = start()
at_gate(job, "save")
if job.stop() != 75:  # only to place the save
    broken(last_words(job))
open_gate("save")
job = start()
at_gate(job, "work")
job.steady()
if not CONTROL:
    crash(machine_of(job, 2))
    after_rollback(job)
open_gate("work")
if job.wait(60) != 0 or job.out != "size 4\n":
    bug(f"status {job.wait(0)} with {job.out!r}: {last_words(job)}")
right(job.out.strip())
