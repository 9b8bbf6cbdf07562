"""After a crash, a mapping or a descriptor silently leads to the file that a command has put in
the old one's place."""

from rig import CONTROL, Job, bug, crash, right

from mpi_kit import (
    CALM,
    after_rollback,
    at_gate,
    build_mpi,
    folder,
    last_words,
    machine_of,
    new_save,
    open_gate,
)

job = Job(
    "job", f"--shape 3 --local 3 --spares 1 {CALM}", [build_mpi("model.c")], cwd=folder("out")
)
at_gate(job, "work")
new_save(job)
if not CONTROL:
    crash(machine_of(job, 2))
    after_rollback(job)
open_gate("work")
if job.wait(60) != 0:
    bug(f"status {job.wait(0)}: {last_words(job)}")
if job.out.splitlines() != ["mapping: first", "descriptor: first", "log: XYZWbc"]:
    bug(f"status 0 with {job.out.splitlines()}")
right(job.out.splitlines())
