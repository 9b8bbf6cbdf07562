"""The loops of nest.hpp, and the documented order of a boundary, with no runtime.

Groups of one level share nothing between their parent's boundaries, so they are run one by one.
"""

import functools
import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

MASK = 0xFFFFFFFF
Tile = TypeVar("Tile")


@dataclass(frozen=True)
class Workload:
    shape: str
    seed: int
    epochs: int
    steps: int
    pace_ms: int
    program: str = "recorder"
    width: int = 1  # in cells: of a block or row, or of a stencil's grid

    @property
    def sizes(self) -> list[int]:
        return [int(size) for size in self.shape.split("x")]

    def arguments(self) -> list[str]:
        numbers = (self.seed, self.epochs, self.steps, self.pace_ms, self.width)
        return [str(number) for number in numbers]


class Turn(NamedTuple):
    """One worker's part in one superstep."""

    words: tuple[int, ...]
    epoch: int
    pod_step: int | None  # the pod's supersteps before this one; None at an outer level
    inner: bool  # follows a superstep of the same pod loop, with no outer boundary between


class Place(NamedTuple):
    level: int
    nearest: int  # levels outside this one lie between arrive() and wait()
    nearest_get: int  # the outermost level to read on demand


class Write(NamedTuple, Generic[Tile]):
    owner: int
    change: Callable[[Tile], Tile]


def mix(a: int, b: int) -> int:
    product = (a * 0x01000193 + b + 1) * 0x9E3779B1 & MASK
    return product ^ product >> 15


class Oracle(ABC, Generic[Tile]):
    """Works out every record and line. A Tile is all that one worker owns, and is immutable."""

    def __init__(self, workload: Workload, blank: Tile) -> None:
        self.workload = workload
        self.shape = workload.sizes
        self.pod_level = len(self.shape) - 1
        self.levels = range(len(self.shape))
        self.job = range(math.prod(self.shape))
        self.turns: list[list[Turn]] = [[] for _ in self.job]
        self.lines: list[str] = []
        self.reads_other_pods = True  # on demand, so that an array is open above the pod
        self.observed: dict[tuple[int, int], int] = {}  # by rank and turn

        self._epoch = 0
        self._pod_steps = [0 for _ in self.job]
        self._chain = [mix(workload.seed, rank) for rank in self.job]
        self._tiles = [blank for _ in self.job]
        self._visible = [list(self._tiles) for _ in self.levels]
        self._pending: list[list[list[Write[Tile]]]] = [[[] for _ in self.job] for _ in self.levels]
        self._reduced = [[0 for _ in self.job] for _ in self.levels]
        self._printed: list[tuple[int, int]] = []

    @abstractmethod
    def word_names(self) -> list[str]:
        """What each word of a record stands for."""

    @abstractmethod
    def _read(self, rank: int, place: Place, turn: int) -> list[int]:
        """The words that the worker reads."""

    @abstractmethod
    def _write(self, rank: int, place: Place, turn: int, value: int) -> None:
        """Changes the worker's tile as its views do, and adds to the pending writes."""

    @abstractmethod
    def _reduce(self, level: int, values: list[int], turn: int) -> int | None:
        """A digest of the superstep's collectives, if it has any."""

    def _transfers(self, group: range, level: int) -> list[Write[Tile]]:
        return []

    def _write_after_arrive(self, rank: int, turn: int, value: int) -> None:
        """What a worker does between the halves of its pod's boundary."""

    def _end_whole_superstep(self) -> None:
        """What follows a boundary of the job that was not split."""

    def observation(self, words: tuple[int, ...]) -> int | None:
        """What a record says that its worker observed."""
        return None

    def run(self) -> None:
        flat = self.pod_level == 0
        for self._epoch in range(self.workload.epochs * (self.workload.steps if flat else 1)):
            if flat:
                self._pod_step(self.job, self._epoch, 0)
            else:
                self._superstep(self.job, 0, self._epoch, 0)
            self._flush_lines()
        self._epoch += 1
        self._printed += zip(self.job, self._take_turns(self.job, Place(0, 0, 0)))
        self._flush_lines()

    def _flush_lines(self) -> None:
        self._printed.sort(key=lambda line: line[0])
        self.lines += [f"{rank} {value}" for rank, value in self._printed]
        self._printed = []

    def _group(self, level: int, rank: int) -> range:
        size = math.prod(self.shape[level:])
        return range(rank - rank % size, rank - rank % size + size)

    def _superstep(self, group: range, level: int, number: int, nearest: int) -> None:
        values = self._take_turns(group, Place(level, nearest, nearest))
        reduced = self._reduce(level, values, len(self.turns[group.start]) - 1)
        if level == 0:
            self._printed += zip(group, values)
        plan = mix(mix(self.workload.seed, self._epoch), level * 1000 + number)
        self._inner_loops(group, level + 1, nearest, plan)
        writes = self._arrive(group, level)
        if plan % 2:
            self._inner_loops(group, level + 1, level + 1, plan + 1 & MASK)
        self._wait(group, level, writes, reduced)
        if level == 0 and not plan % 2:
            self._end_whole_superstep()

    def _inner_loops(self, parent: range, level: int, nearest: int, plan: int) -> None:
        size = len(self._group(level, 0))
        steps = self.workload.steps
        for first in parent[::size]:
            group, draw = self._group(level, first), mix(plan, first // size)
            if level < self.pod_level:
                for number in range(draw % 3):
                    self._superstep(group, level, number, nearest)
            elif draw % 8:
                for number in range(steps - draw // 8 % (steps // 2)):
                    self._pod_step(group, number, nearest)

    def _pod_step(self, pod: range, number: int, nearest: int) -> None:
        nearest_get = nearest if self._epoch % 3 == 0 else self.pod_level
        values = self._take_turns(pod, Place(self.pod_level, nearest, nearest_get), number > 0)
        if nearest == 0 and number % self.workload.steps == 1:
            self._printed += zip(pod, values)
        turn = len(self.turns[pod.start]) - 1
        writes = self._arrive(pod, self.pod_level)
        for rank, value in zip(pod, values):
            self._write_after_arrive(rank, turn, value)
            self._pod_steps[rank] += 1
        self._wait(pod, self.pod_level, writes, self._reduce(self.pod_level, values, turn))

    def _take_turns(self, group: range, place: Place, inner: bool = False) -> list[int]:
        for rank in group:
            turn = len(self.turns[rank])
            words = self._read(rank, place, turn)
            value = self._chain[rank] = functools.reduce(mix, words, self._chain[rank])
            pod_step = self._pod_steps[rank] if place.level == self.pod_level else None
            self.turns[rank].append(Turn((*words, value), self._epoch, pod_step, inner))
            self._write(rank, place, turn, value)
        return [self._chain[rank] for rank in group]

    def _take_pending(self, group: range, level: int) -> list[Write[Tile]]:
        """The level's transfers, then its writes by the writer's rank and in program order."""
        writes = self._transfers(group, level)
        for rank in group:
            writes += self._pending[level][rank]
            self._pending[level][rank] = []
        return writes

    def _land(self, writes: list[Write[Tile]], tiles: list[Tile]) -> None:
        for owner, change in writes:
            tiles[owner] = change(tiles[owner])

    def _pass_inner_boundaries(self, group: range, level: int) -> None:
        for inner in range(self.pod_level, level, -1):
            self._land(self._take_pending(group, inner), self._tiles)

    def _publish(self, group: range, levels: range) -> None:
        for level in levels:
            for rank in group:
                self._visible[level][rank] = self._tiles[rank]

    def _arrive(self, group: range, level: int) -> list[Write[Tile]]:
        self._pass_inner_boundaries(group, level)
        self._publish(group, self.levels[level:])
        writes = self._take_pending(group, level)
        self._land(writes, self._visible[level])
        return writes

    def _wait(
        self, group: range, level: int, writes: list[Write[Tile]], reduced: int | None
    ) -> None:
        self._pass_inner_boundaries(group, level)
        self._land(writes, self._tiles)
        self._publish(group, range(level + 1, len(self.shape)))
        if reduced is not None:
            for rank in group:
                self._reduced[level][rank] = reduced

    def _halo(self, rank: int, neighbour: int, nearest: int) -> Tile | None:
        """None if there is no such worker, or its level lies between arrive() and wait()."""
        shared = [level for level in self.levels if neighbour in self._group(level, rank)]
        return self._visible[shared[-1]][neighbour] if nearest in shared else None

    def _peer(self, rank: int, level: int, salt: int) -> int:
        group, children = self._group(level, rank), self.shape[level]
        size, draw = len(group) // children, mix(salt, rank)
        child = ((rank - group.start) // size + 1 + draw % (children - 1)) % children
        return group.start + child * size + draw // 256 % size
