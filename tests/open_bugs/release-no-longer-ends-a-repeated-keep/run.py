from rig import CONTROL, Job, bug, right
from bindings_kit import build_fortran

job = Job("job", "--shape 1 --local 1", [build_fortran("twice.F90", *["-DCONTROL"] * CONTROL)])
code = job.wait(60)
if code == 0 and job.out == "done\n":
    right("the job finished")
bug(f"status {code}: {job.err[-400:]}")
