"""One crash after a rank closes a removed file of over 16 MiB loses the file, and with it the
job."""

from rig import CONTROL, Job, WORK, bug, crash, right

from mpi_kit import (
    CALM,
    at_gate,
    build_mpi,
    folder,
    last_words,
    machine_of,
    new_save,
    open_gate,
    wait_for,
)

job = Job(
    "job", f"--shape 3 --local 3 --spares 1 {CALM}", [build_mpi("model.c")], cwd=folder("out")
)
at_gate(job, "work")
new_save(job, "saved")
victim = machine_of(job, 2)
open_gate("work")
wait_for("the close", lambda: "closed." in job.err, job)
if not CONTROL:
    crash(victim)
if job.wait(60) != 0 or job.out != f"sum {20 << 20}\n":
    again = Job(
        "job", f"--shape 3 --local 3 --spares 1 {CALM}", [WORK / "model"], cwd=folder("out")
    )
    bug(
        f"status {job.wait(0)} with {job.out!r}: {last_words(job)}. A resume gives {again.wait(60)}"
    )
right(job.out.strip())
