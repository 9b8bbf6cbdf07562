"""The calls of on_polder.cpp, from Python."""

import sys
import time
from typing import Callable

import numpy as np

import polder

LARGE = 1 << 20

with polder.Job() as job:
    array = job.array("cells", (LARGE * job.ranks,), np.float64)
    mail, results = job.mailbox("mail", np.float64), job.list("list", np.float64)
    total = job.state("total", np.float64)
    next_rank = (job.rank + 1) % job.ranks
    theirs = job.tile(array, next_rank)[0].start
    values = np.zeros(0)

    def send(step: polder.Step) -> None:
        step.send(mail, next_rank, values)
        step.wait()
        step.receive_runs(mail)

    calls: dict[str, Callable[[polder.Step], None]] = {
        "send": send,
        "put": lambda step: step.put(array, (slice(theirs, theirs + len(values)),), values),
        "sum": lambda step: step.sum(total, values),
        "sum_each": lambda step: step.sum_each(results, values),
        "max_each": lambda step: step.max_each(results, values),
    }

    def microseconds(call: Callable[[polder.Step], None], count: int) -> float:
        start = time.perf_counter()
        for step in job.supersteps(count):
            call(step)
        return (time.perf_counter() - start) / count * 1e6

    for doubles, count in (1, 2000), (1024, 2000), (LARGE, 30):
        values = 1 / (1 + (np.arange(doubles) * 7919 + job.rank) % 1009) - 0.01
        for name, call in calls.items():
            microseconds(call, count // 10)
            took = microseconds(call, count)
            if job.rank == 0:
                print(f"{name} of {doubles}: {took:.1f} us", file=sys.stderr)
