"""A replay of many edits to a shared file of 63 MiB takes far longer than they first did."""
import re
import os

from rig import CONTROL, HERE, Job, PYTHON, WORK, bug, crash, right

os.environ["GATE"] = str(WORK / "gate")
(WORK / "result").write_bytes(bytes((65 if CONTROL else 63) << 20))
job = Job(
    "job",
    "--shape 2x3 --local 6 --spares 1 --dead-after 5 --save-every pod=1000 --save-every job=1000",
    [PYTHON, HERE / "model.py"],
)


def times(step):
    return [float(word) for word in re.findall(rf"at {step} time (\S+)", job.err)]


status = job.until(
    "the last superstep", lambda s: times(99) and all(p["protected"] for p in s["pods"])
)
crash([m for m in status["machines"] if m["pod"] == 0][-1])
job.until("a rollback", lambda s: s["pods"][0]["rollbacks"])
(WORK / "gate").touch()
if (code := job.wait(100)) != 0:
    bug(f"status {code} after 100 s: {job.err[-300:]}")
first, replay = (times(99)[at] - times(0)[at] for at in (0, -1))
(bug if replay > 5 * first else right)(
    f"100 supersteps took {first:.1f} s, and their replay {replay:.1f} s"
)
