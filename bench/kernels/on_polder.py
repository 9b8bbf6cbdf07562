"""The kernels of on_polder.cpp in NumPy, with the same digests."""

import argparse
import sys
import time
from typing import Any, Callable, Iterator

import numpy as np
from numpy.typing import NDArray

import polder

WARM_UP = 5
TABLE_CELLS_PER_RANK = 2**20
ENTRIES_PER_ROW = 16

Words = NDArray[np.uint64]
Values = NDArray[np.float64]
Digester = Callable[[polder.Step], Words]  # gives this worker's parts of the digest


def mix(words: Words) -> Words:
    words = (words ^ words >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ words >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return words ^ words >> np.uint64(31)


def numbers(first: int, count: int) -> Words:
    return np.arange(first, first + count, dtype=np.uint64)


def noise(indices: Words) -> Values:
    bits = mix(indices) & np.uint64(0x800FFFFFFFFFFFFF) | np.uint64(0x3FF0000000000000)
    return bits.view(np.float64)


def digest(values: Values, indices: Words) -> Words:
    return np.atleast_1d(mix(mix(indices) ^ values.view(np.uint64)).sum())


def random_indices(keys: Words, cells: int) -> NDArray[np.int64]:
    even = (mix(keys) >> np.uint64(11)) / 2.0**53
    return ((even * even * even if task.skewed else even) * cells).astype(np.int64)


def indices_in_grid(tile: tuple[slice, ...]) -> Words:
    rows, columns = np.ogrid[tile]
    return (rows * task.size + columns).astype(np.uint64)


def timed_steps(job: polder.Job) -> Iterator[polder.Step]:
    for step in job.supersteps(task.steps):
        if step.number == WARM_UP - 1:
            start = time.perf_counter()
        yield step
    if job.rank == 0:
        mean_us = 1e6 * (time.perf_counter() - start) / (task.steps - WARM_UP + 1)
        print(f"timing {task.kernel} mean_us={mean_us:.1f}", file=sys.stderr)


def fill(job: polder.Job, grid: polder.Array[np.float64]) -> None:
    for step in job.once():
        step.update(grid)[...] = noise(indices_in_grid(job.tile(grid)))


def stencil(job: polder.Job) -> Digester:
    grid = job.array("grid", (task.size, task.size), np.float64, halo=1)
    fill(job, grid)
    for step in timed_steps(job):
        now, new = step.read(grid), step.overwrite(grid)
        np.add(now[1:-1, 1:-1], now[1:-1, :-2], out=new)
        new += now[1:-1, 2:]
        new += now[:-2, 1:-1]
        new += now[2:, 1:-1]
        new *= 0.2
    return lambda step: digest(step.read(grid)[1:-1, 1:-1], indices_in_grid(job.tile(grid)))


def transpose(job: polder.Job) -> Digester:
    cuts = [task.size * rank // job.ranks for rank in range(1, job.ranks)]
    strips = polder.Layout(np.s_[0 : task.size, 0 : task.size], [cuts, []])
    a, b = (job.array(name, strips, np.float64) for name in "ab")
    fill(job, a)
    rows = job.tile(b)[0]
    for step in timed_steps(job):
        columns = step.get(a, np.s_[0 : task.size, rows])
        step.update(b)[...] += columns.T
        step.update(a)[...] += 1
    return lambda step: digest(step.read(b), indices_in_grid(job.tile(b)))


def updates(job: polder.Job) -> Digester:
    cells = TABLE_CELLS_PER_RANK * job.ranks
    table = job.array("table", cells, np.float64)
    for step in timed_steps(job):
        keys = numbers((job.rank << 40) + step.number * task.size, task.size)
        step.add(table, random_indices(keys, cells), 1)
    own = numbers(job.rank * TABLE_CELLS_PER_RANK, TABLE_CELLS_PER_RANK)
    return lambda step: digest(step.read(table), own)


def sparse(job: polder.Job) -> Digester:
    whole = job.list("whole", np.float64)
    rows = task.size // job.ranks
    own = numbers(job.rank * rows, rows)
    entries = numbers(job.rank * rows * ENTRIES_PER_ROW, rows * ENTRIES_PER_ROW)
    columns = random_indices(entries, task.size).reshape(rows, ENTRIES_PER_ROW).T.copy()
    for step in job.once():
        step.all_gather(whole, noise(own))
    for step in timed_steps(job):
        vector = step.get(whole)
        step.all_gather(whole, sum(vector[column] for column in columns) / 4)
    return lambda step: digest(step.get(whole)[own], own)


KERNELS = {kernel.__name__: kernel for kernel in (stencil, transpose, updates, sparse)}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("kernel", choices=KERNELS)
parser.add_argument("size", type=int)
parser.add_argument("steps", type=int)
parser.add_argument("--skewed", action="store_true")
task: Any = parser.parse_args()

with polder.Job() as job:
    total = job.state("digest", np.uint64)
    digester = KERNELS[task.kernel](job)
    for last in job.once():
        last.sum(total, digester(last))
    if job.rank == 0:
        job.print(f"digest {job.get(total):016x}")
