import os
import shutil
import signal
import time

from rig import CONTROL, FLOOD, broken, bug, own_processes, right
from flood_kit import Result, WORK, basin, finish, forecast, put, start, wait_for

# Tuesday is stopped just as it starts, and reports a job save. Monday's folder is then cleared away.
# The control is stopped a little later.
basin(128)
COMMON = 'terrain = "bed.tif"\nmanning = 0.03\ngauge_every = 600\n[[rain]]\nrate = 20\n'
forecast("monday", "duration = 600\n" + COMMON)
put("tuesday.toml", 'initial_state = "monday/state.zarr"\nduration = 20000\n' + COMMON)
FLAGS = "--shape 3"
saves = []
for attempt in range(1 if CONTROL else 12):
    for folder in ("tuesday", "tuesday-job"):
        shutil.rmtree(WORK / folder, ignore_errors=True)
    job = start("tuesday", FLAGS)
    if CONTROL:
        wait_for("the first rows", job, lambda: Result("tuesday").reached() > 0)
    else:
        wait_for(
            "its workers",
            job,
            lambda: any(
                os.path.realpath(f"/proc/{pid}/exe") == str(FLOOD) for pid in own_processes()
            ),
        )
        time.sleep(0.02 * attempt)
    job.process.send_signal(signal.SIGINT)
    if job.wait() != 75 or "from the job save" not in job.err or job.err.splitlines()[-1] in saves:
        continue
    saves.append(job.err.splitlines()[-1])
    (WORK / "monday").rename(WORK / "gone")
    result = finish("tuesday", start("tuesday", FLAGS))
    if result.status:
        bug(
            f"after {saves[-1]!r}, the resume ended with {result.status}:"
            f" {result.err.splitlines()[-1]}"
        )
    (WORK / "gone").rename(WORK / "monday")
(right if saves else broken)(f"{len(saves)} job saves resumed without the state")
