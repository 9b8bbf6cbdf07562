import re


from rig import CONTROL, Job, PYTHON, WORK, broken, bug, right, run
from ops_kit import await_line, finish, last_words, rates, spans, stop, write

import zarr

# A job observes a gauge, prints it, and writes it as a Zarr frame. It reads 1 until a backup, and then 2. The backup of
# --dir is restored, and that history reads 3. The operator then goes back to the first history with --resume-from.
# The control chooses the second history, which wrote the store last.
write(
    "model.py",
    """\
import os, time
import numpy as np
import polder, polder.zarr

with polder.Job() as job:
    level = job.array("level", 6, np.int64)
    frames = polder.zarr.Output(job, level, "out.zarr", ["time", "x"])
    for hour in job.supersteps(60):
        for step in job.once():
            if not os.path.exists("go"):
                time.sleep(0.1)
            now = job.observe(lambda: int(open("gauge").read()))
            step.update(level)[...] = now
            if job.rank == 0:
                step.print(f"{hour.number} {now}")
        frames.write()
""",
)
program = [PYTHON, "model.py"]
flags = "--shape 3 --local 3 --dead-after 5"


def run_until(hour, gauge):
    write("gauge", gauge)
    job = Job("job", flags, program)
    await_line(job, hour)
    return stop(job), job


_, common = run_until(3, 1)
run("cp", "-a", "job", "backup")
first = run_until(15, 2)
run("mv", "job", "first")
run("mv", "backup", "job")
second = run_until(25, 3)
for n in range(3):
    run("mv", f"first/m{n}", f"job/m{n + 3}")
asked = Job("job", flags, program)
asked.wait(60)
saved, chosen = second if CONTROL else first
name = re.search(rf"Run (\S+) is at superstep {saved} ", asked.err) or broken(last_words(asked))
write("gauge", 4)
job = Job("job", f"{flags} --resume-from {name[1]}", program)
if finish(job) != 0:
    right(last_words(job)) if "out.zarr" in job.err and not CONTROL else broken(last_words(job))
printed = rates(common, chosen, job)
stored = list(enumerate(zarr.load(str(WORK / "out.zarr/level"))[:, 0].tolist()))
if dict(stored) != dict(printed):
    bug(
        f"status 0. The chosen history computed {spans(printed)}, but the store has {spans(stored)}"
    )
right(f"the store has {spans(stored)}")
