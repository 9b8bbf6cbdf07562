from rig import CONTROL, Job, broken, bug, right
from mpi_kit import CALM, build_mpi, last_words

job = Job("job", f"--shape {'6' if CONTROL else '2x3'} --local 6 {CALM}", [build_mpi("log.c")])
if job.wait(150) != 1:
    broken(f"the job did not fail: {last_words(job)}")
shown = sum(
    f"step {step}\n" in (job.out + job.err).replace("superstep", "") for step in range(1, 301)
)
if shown < 200:
    bug(f"{shown} of rank 0's 300 lines are on standard output or error: {last_words(job)}")
right(f"{shown} of 300 lines are shown")
