"""Times what saving Python's variables adds, on a lone worker. Prints microseconds.

Usage: python3 variables.py [nothing|array|objects|scratch], which is what the variables reach.
Under `polder run --summary`, the time that went to saves shows too.
"""

import sys
import time
from typing import Callable

import numpy as np

import polder

reach = sys.argv[1] if len(sys.argv) > 1 else "nothing"
table = np.ones(2**27 if reach == "array" else 1)  # 1 GiB, which is only read
rows = [{"number": row} for row in range(100_000 if reach == "objects" else 1)]
scratch = np.zeros(2**18 if reach == "scratch" else 1)  # 2 MiB, which each superstep fills


def report(name: str, run: Callable[[int], object], count: int) -> None:
    """The difference of two runs leaves out what an outermost loop costs once."""
    spans = []
    for supersteps in count // 10, count + count // 10:
        start = time.perf_counter()
        run(supersteps)
        spans.append(time.perf_counter() - start)
    print(name, f"{(spans[1] - spans[0]) / count * 1e6:.2f}")


with polder.Job() as job:
    cells = job.array("cells", 1, np.float64, access=polder.Access.CLOSED)

    def work(step: polder.Step) -> None:
        scratch.fill(step.number + time.perf_counter())
        step.update(cells)[0] = table[0]

    def plain(count: int) -> None:
        for step in job.supersteps(count):
            work(step)

    def returning(count: int) -> int:
        for step in job.supersteps():
            work(step)
            if step.number == count:
                return 1
        return 0

    def nested(count: int) -> None:
        for epoch in job.supersteps(count):
            for step in job.once():
                work(step)

    def outermost(count: int) -> None:
        for _ in range(count):
            plain(1)

    many = 5_000 if reach == "scratch" else 200_000
    report("superstep", plain, many)
    report("superstep-that-may-return", returning, many)
    report(
        "superstep-with-an-inner-loop", nested, {"array": 2000, "objects": 10}.get(reach, many // 4)
    )
    report("outermost-loop", outermost, 1000 if reach == "nothing" else 10)
