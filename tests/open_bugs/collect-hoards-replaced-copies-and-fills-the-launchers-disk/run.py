import shutil
import time

from rig import CONTROL, bug, right
from remote_kit import HOME, Lab, last_words, program, small_disk

# A job rewrites one result of 10 MiB in every superstep. The launcher's folder has room for six of it. The control has room for 60.
lab = Lab()
small_disk(HOME / "results", 600 if CONTROL else 60)
command = program(
    """
    with polder.Job() as job:
        for step in job.supersteps(20):
            time.sleep(1)
            if job.rank == 0:
                os.makedirs("results", exist_ok=True)
                Path("results/.draft-map").write_bytes(bytes([step.number + 1]) * (10 << 20))
                os.rename("results/.draft-map", "results/map")
    """
)
job = lab.launch("--shape 3 --collect results", command)
peak, deadline = 0, time.monotonic() + 150
while job.running() and time.monotonic() < deadline:
    peak = max(peak, shutil.disk_usage(HOME / "results").used >> 20)
    time.sleep(0.05)
version = (HOME / "results/map").read_bytes()[0]
words = (
    f"status {job.wait(1)}, version {version} of 20, {peak} MiB used at the peak: {last_words(job)}"
)
(right if job.wait(1) == 0 and version == 20 else bug)(words)
