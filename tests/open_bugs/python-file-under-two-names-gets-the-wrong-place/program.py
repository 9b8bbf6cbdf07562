import gzip
import sys
import time
import polder

if sys.argv[1] == "buffer":
    rain = open("rain")
    raw = rain.buffer
else:
    raw = open("rain.gz", "rb")
    rain = gzip.GzipFile(fileobj=raw)
total = 0
with polder.Job() as job:
    for step in job.supersteps(400):
        time.sleep(0.01)
        total += sum(int(rain.readline()) for _ in range(100))
    if job.rank == 0:
        job.print(total)
