import os
import sys
import time
import polder

with polder.Job() as job:
    job.mailbox("open", "int64")  # so that every boundary waits for every worker
    for step in job.supersteps(100):
        _file = os.open("result", os.O_WRONLY)
        os.pwrite(_file, b"%8d" % step.number, 8 * (step.number * job.ranks + job.rank))
        os.close(_file)
        if job.rank == 0 and step.number in (0, 99):
            print("at", step.number, "time", time.monotonic(), file=sys.stderr, flush=True)
        while step.number == 99 and not os.path.exists(os.environ["GATE"]):
            time.sleep(0.02)
