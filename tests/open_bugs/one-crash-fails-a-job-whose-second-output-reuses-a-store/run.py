import json
import time

import clients_kit  # noqa: F401
from rig import CONTROL, Job, PYTHON, WORK, bug, crash, right

(WORK / "program.py").write_text(
    f"""
import os, time
import numpy as np
import polder, polder.zarr

with polder.Job() as job:
    heat = job.array("heat", 12, np.int64)
    spin_up = polder.zarr.Output(job, heat, "{'other' if CONTROL else 'out'}.zarr", ["time", "x"])
    real = polder.zarr.Output(job, heat, "out.zarr", ["time", "x"])
    for frames, count in ((spin_up, 5), (real, 2)):
        for _ in range(count):
            for step in job.once():
                step.update(heat)[...] += 1
            frames.write()
    for step in job.supersteps(3):
        while step.number == 2 and not os.path.exists("go"):  # only takes time
            time.sleep(0.02)

"""
)
job = Job(
    "job",
    "--shape 2x3 --local 6 --spares 1 --save-every job=1000 --save-every pod=1000",
    [PYTHON, WORK / "program.py"],
)
status = job.until(
    "the last loop", lambda s: s["superstep"] >= 36 and all(p["protected"] for p in s["pods"]), 15
)
crash(next(m for m in status["machines"] if any(w["rank"] == 0 for w in m["workers"])))
time.sleep(1)
(WORK / "go").touch()
code = job.wait(20)
if code != 0:
    bug(f"exit {code} after one crash. {job.err[-330:]}")
frames = json.loads((WORK / "out.zarr/heat/.zarray").read_text())["shape"]
if frames != [2, 12]:
    bug(f"the store has {frames}")
right("the store has the second output's two frames")
