"""A private mapping keeps its closed file open, so one crash fails the job, and a script cannot
be run."""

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

out = folder("out")
(out / "forcing").write_text("first")
job = Job(
    "job", f"--shape 3 --local 3 --spares 1 {CALM}", [build_mpi("model.c"), int(CONTROL)], cwd=out
)
at_gate(job, "work")
(out / "new").write_text("second")
(out / "new").rename(out / "forcing")  # a delivery
new_save(job)
crash(machine_of(job, 2))
after_rollback(job)
open_gate("work")
if job.wait(60) != 0 or job.out.splitlines() != ["script: 0", "forcing: second"]:
    bug(f"status {job.wait(0)} with {job.out.splitlines()}: {last_words(job)}")
right(job.out.splitlines())
