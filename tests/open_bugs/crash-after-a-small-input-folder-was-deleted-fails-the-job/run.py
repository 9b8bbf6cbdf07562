import shutil

from rig import CONTROL, Job, PYTHON, WORK, bug, crash, right

(WORK / "model.py").write_text(
    """import time
import numpy as np
import polder

with polder.Job() as job:
    total = job.state("total", np.int64)
    job.input("settings")
    with open("settings/rate") as file:
        rate = int(file.read())
    for step in job.supersteps(300):
        time.sleep(0.03)
        step.set(total, step.get(total) + rate)
    if job.rank == 0:
        job.print(job.get(total))
"""
)
(WORK / "settings").mkdir()
(WORK / "settings/rate").write_text("3")
job = Job("job", "--shape 3 --local 3 --spares 1 --dead-after 3", [PYTHON, "model.py"])
status = job.steady(10)
if CONTROL:  # the folder stays, without its file
    (WORK / "settings/rate").unlink()
else:
    shutil.rmtree(WORK / "settings")
crash(
    next(machine for machine in status["machines"] if machine["pod"] == 0 and not machine["root"])
)
if job.wait() != 0 or job.out != "900\n":
    bug(
        f"after one crash the job ends with status {job.wait()}: {job.err.strip().splitlines()[-1]}"
    )
right("the job went on with its copy")
