from rig import CONTROL, Job, PYTHON, WORK, broken, bug, right
from upgrade_kit import ACCEPT, earlier_save, last_words, stop_when

# A solver returns early. The main loop then has an inner loop, which the control leaves out.
MAIN = (
    "for step in job.supersteps(1000):"
    if CONTROL
    else "for epoch in job.supersteps(100):\n      for step in job.supersteps(10):"
)
MODEL = f"""import time
import numpy as np
import polder

def settle(job, residual):
    for step in job.supersteps(50):
        step.sum(residual, 3.0 - step.number)
        step.wait()
        if step.get(residual) <= 0:
            return True
    return False

with polder.Job() as job:
    residual, total = job.state("residual", np.float64), job.state("total", np.int64)
    has_settled = settle(job, residual)
    {MAIN}
        time.sleep(0.005)
        step.set(total, step.get(total) + (1 if has_settled else 1000))
    job.print(job.get(total))
"""
PROGRAM = [PYTHON, "model.py"]


def make():  # with 0.2.0
    (WORK / "model.py").write_text(MODEL)
    stop_when(Job("job", "--shape 1", PROGRAM), lambda status: status["superstep"] >= 100)


earlier_save(make)
job = Job("job", f"--shape 1 {ACCEPT}", PROGRAM)
if job.wait() == 0 and job.out.strip() != "1000":
    bug(f"the resume printed {job.out.strip()} for 1000, with status 0")
if job.wait() != 0 and "--accept-incomplete-save" not in job.err:
    broken(last_words(job))
right(job.out.strip() or last_words(job))
