import collections
import sys
import time
from pathlib import Path
import polder

files, counts = [Path("a"), Path("b")], collections.Counter()
with polder.Job() as job:
    for step in job.supersteps(400):
        time.sleep(0.01)
        counts[Path("ab"[step.number % 2]) if sys.argv[1] == "new" else files[step.number % 2]] += 1
    if job.rank == 0:
        job.print(len(counts), counts[Path("a")])
