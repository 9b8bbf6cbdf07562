"""A fresh `fopen` gives the old text of a file that the program's own command has rewritten."""

from rig import CONTROL, Job, bug, right

from mpi_kit import CALM, build_mpi, folder, last_words

out = folder("out")
(out / "settings").write_text("first\n")
job = Job(
    "job", f"--shape 3 --local 3 {CALM}", [build_mpi("model.c"), "settings", int(CONTROL)], cwd=out
)
if job.wait(60) != 0 or job.out != "first\nsecond\n":
    bug(f"status {job.wait(0)} with {job.out.split()}: {last_words(job)}")
right(job.out.split())
