"""One crash fails an OpenMP job whose threads print and flush progress dots."""

import os
from rig import CONTROL, Job, bug, crash, right

from mpi_kit import CALM, after_rollback, build_mpi, last_words, machine_of, open_gate

job = Job(
    "job",
    f"--shape 3 --local 3 --spares 1 --save-every job=200 {CALM}",
    [build_mpi("model.c", "-fopenmp")],
    env=os.environ | {"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
job.until(
    "a save, and some steps after it",
    lambda s: 0 < (s["saved_in_memory"] or 0) < s["superstep"] - 20
    and all(p["protected"] for p in s["pods"]),
)
if not CONTROL:
    crash(machine_of(job, 2))
    after_rollback(job)
open_gate("end")
if job.wait(90) != 0:
    bug(f"status {job.wait(0)}: {last_words(job)}")
if set(job.out.splitlines()) != {"." * 200}:
    bug("other lines")
right(f"{len(job.out.splitlines())} equal lines")
