"""One crash fails an MPI job that sleeps until a set time."""

from rig import CONTROL, Job, WORK, bug, crash, right

from mpi_kit import CALM, after_rollback, build_mpi, last_words, machine_of, open_gate

job = Job(
    "job",
    f"--shape 3 --local 3 --spares 1 --save-every job=25 {CALM}",
    [build_mpi("model.c"), int(CONTROL)],
)
job.until(
    "a save, and some steps after it",
    lambda s: s["saved_in_memory"]
    and 8 < s["superstep"] - s["saved_in_memory"] < 17
    and all(p["protected"] for p in s["pods"]),
)
crash(machine_of(job, 2))
after_rollback(job)
open_gate("end")
if job.wait(60) != 0:
    bug(f"status {job.wait(0)}: {last_words(job)}")
lines = (WORK / "log").read_text().split()
if lines != [str(step) for step in range(len(lines))] or job.out.split() != lines:
    bug(f"status 0 with {lines} and {job.out.split()}")
right(f"{len(lines)} steps")
