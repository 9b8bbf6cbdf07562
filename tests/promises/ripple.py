"""What ripple.cpp must print, from one undivided grid."""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from promises.check import JobChecker
from promises.history import History
from promises.nest import MASK, Workload, mix

Cells = NDArray[np.uint32]


def dimensions(seed: int) -> int:
    return 2 + seed % 2


def lines(workload: Workload) -> list[str]:
    size, axes, reach = workload.width, dimensions(workload.seed), 1 + workload.seed // 2 % 3
    odd = np.arange(1, 2 * size**axes, 2, dtype=np.uint32).reshape([size] * axes)
    wraps, apart = workload.seed >= 2000, size // 5
    nodes = (apart * np.arange(5 if workload.seed // 1000 == 1 else 0),) * axes
    neighbours = {  # by weight
        1: (0, 0, 0),
        3: (reach, reach, reach),
        5: (-reach, -reach, -reach),
        7: (0, reach, -reach),
        9: (0, 0, 1),
        11: (0, -reach, 0),
    }

    def total(cells: Cells) -> int:
        return int((cells * odd).sum())

    def spread(cells: Cells) -> Cells:
        padded, value = np.pad(cells, reach, "wrap" if wraps else "constant"), np.zeros_like(cells)
        for weight, offset in neighbours.items():
            window = tuple(slice(reach + by, reach + by + size) for by in offset[-axes:])
            value += np.uint32(weight) * padded[window]
        return (value ^ value >> np.uint32(13)) * odd

    def points(epoch: int, purpose: int) -> tuple[NDArray[np.int64], ...]:
        ranks, indices = math.prod(map(int, workload.shape.split("x"))), []
        for rank in range(ranks):
            drawn = (epoch * ranks + rank) * 3 + purpose
            for _ in range(12 * axes):
                drawn = mix(drawn, 1)
                indices.append(drawn % size)
        return tuple(np.reshape(indices, (-1, axes)).T)

    field, record, watched, printed = np.zeros_like(odd), np.zeros_like(odd), 0, []
    chain = [field[nodes]] * -(-apart // reach)  # its values in the steps of one delay
    for epoch in range(workload.epochs):
        if epoch % 3 == 1:
            kept = field, record, chain
        band = epoch * (size // 11) % size
        source = (slice(at := (band + size // 4) % size, at + 1),) * axes
        for step in range(workload.steps):
            field = spread(field)
            field[source] += np.uint32(step + 1)
            field[(np.arange(size) - band) % size >= size // 2] = 0
            record = record + field
            field[tuple(axis[1:] for axis in nodes)] += chain[0][:-1]
            chain = [*chain[1:], np.uint32(3) * chain[-1] + field[nodes]]
            watched += total(field) if step % 7 == 3 else 0
        if workload.seed >= 3000:
            np.add.at(field, points(epoch, 0), field[points(epoch, 1)])
            watched += int(field[points(epoch, 2)].sum())
        if epoch % 6 == 2:
            field, record, chain = kept
        printed.append(str(mix(1, 1) * total(field) + 3 * total(record) + watched & MASK))
    return printed


class RippleChecker(JobChecker):
    def __init__(self, history: History) -> None:
        super().__init__(history, lines(history.workload))
        workers = (worker for run in history.runs for worker in run.incarnations)
        pairs = (pair for worker in workers for pair in itertools.pairwise(worker.records))
        self.counts["boxes moved"] = sum(old.words != new.words for old, new in pairs)
