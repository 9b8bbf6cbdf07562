from rig import CONTROL, Job, bug, right
from bindings_kit import build_fortran

job = Job(
    "job", "--shape 4 --local 1", [build_fortran("inner.F90", f"-DCELLS={8 if CONTROL else 7}")]
)
code = job.wait(60)
if code == 0:
    right("the job finished")
bug(f"status {code}: {job.err[-300:]}")
