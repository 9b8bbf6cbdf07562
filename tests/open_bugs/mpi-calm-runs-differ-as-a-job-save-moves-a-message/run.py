"""Two calm runs of an MPI job give different results, since a timed job save decides when a
message arrives."""
import sys

from rig import CONTROL, Job, broken, bug, right

from mpi_kit import CALM, build_mpi, last_words, wait_for

STOPS = "--stop" in sys.argv
program = build_mpi("model.c")
flags = f"--shape 2x3 --local 6 {CALM}" + (" --save-every job=1000" if CONTROL or STOPS else "")


def start(work):
    return Job(
        f"job{work}", flags, [program, work]
    )  # microseconds of work, on which no number depends


jobs, before = [start(work) for work in (20000, 40000)], ""
if STOPS and not CONTROL:
    wait_for("step 50", lambda: "at step 50" in jobs[1].err, jobs[1])
    if jobs[1].stop() != 75:
        broken(f"no stop: {last_words(jobs[1])}")
    before, jobs[1] = jobs[1].out, start(40000)
for job in jobs:
    if job.wait(90) != 0:
        broken(last_words(job))
results = [jobs[0].out.strip(), (before + jobs[1].out).strip()]
if results[0] != results[1]:
    bug(f"two runs end with status 0 and {results}")
right(results[0])
