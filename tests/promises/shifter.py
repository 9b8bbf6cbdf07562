"""What shifter.cpp must read, write and print, if it observed the values in `observed`."""

import functools
import operator
from typing import NamedTuple

from promises.nest import MASK, Oracle, Place, Workload, Write, mix
from promises.tiler import Operation, digest, put

ROWS_EACH = 3
OBSERVED = 4  # the place of that word in a record


class Tile(NamedTuple):
    """The value of each row that the worker owns."""

    field: dict[int, int]
    basin: dict[int, int]


def changed(array: str, row: int, operation: Operation, value: int, tile: Tile) -> Tile:
    rows = getattr(tile, array)
    return tile._replace(**{array: rows | {row: operation(rows[row], value)}})


class Shifter(Oracle[Tile]):
    def __init__(self, workload: Workload) -> None:
        super().__init__(workload, Tile({}, {}))
        self._highest = 0
        self._relayout("field", self.job, 0)
        for first in self.job[:: self.shape[-1]]:
            self._relayout("basin", self._group(self.pod_level, first), 0)

    def word_names(self) -> list[str]:
        views = ["field and halo", "basin and halo"]
        return ["row of the field", "row of the basin", *views, "observed", "value written"]

    def observation(self, words: tuple[int, ...]) -> int:
        return words[OBSERVED]

    def _read(self, rank: int, place: Place, turn: int) -> list[int]:
        if place.level == 0:
            self._highest = self._reduced[0][rank]
        row = mix(turn, rank) % (len(self.job) * ROWS_EACH)
        words = [self._get("field", rank, row, place.nearest_get) or 0]
        if place.level != self.pod_level:
            return [*words, 0, 0, 0, 0]
        words.append(self._get("basin", rank, row % (self.shape[-1] * ROWS_EACH), 0) or 0)
        for array, nearest in (("field", place.nearest), ("basin", 0)):
            own = getattr(self._tiles[rank], array)
            rows = range(min(own) - 1, max(own) + 2) if own else ()
            values = (self._get(array, rank, row, nearest) for row in rows)
            words.append(digest(value for value in values if value is not None))
        return [*words, self.observed.get((rank, turn), 0) if (turn + rank) % 3 == 0 else 0]

    def _write(self, rank: int, place: Place, turn: int, value: int) -> None:
        row = value % (len(self.job) * ROWS_EACH)
        writes = [("field", row, put if turn % 2 else operator.add)]
        if place.level == self.pod_level:
            writes.append(("basin", row % (self.shape[-1] * ROWS_EACH), operator.add))
        for array, row, operation in writes:
            ((owner, level),) = self._owners(array, rank, row)
            change = functools.partial(changed, array, row, operation, value)
            self._pending[level][rank].append(Write(owner, change))

    def _reduce(self, level: int, values: list[int], turn: int) -> int | None:
        return max(values) if level == 0 else None

    def _end_whole_superstep(self) -> None:
        self._relayout("field", self.job, self._highest)

    def _pod_step(self, pod: range, number: int, nearest: int) -> None:
        turn = len(self.turns[pod.start])
        super()._pod_step(pod, number, nearest)
        if turn % 4 == 0:
            self._relayout("basin", pod, turn)

    def _relayout(self, array: str, group: range, salt: int) -> None:
        rows = len(group) * ROWS_EACH
        cuts = [0, *sorted(mix(salt, at) % (rows + 1) for at in range(1, len(group))), rows]
        old = {row: v for rank in group for row, v in getattr(self._tiles[rank], array).items()}
        for rank, begin, end in zip(group, cuts, cuts[1:]):
            new = {row: old.get(row, 0) for row in range(begin, end)}
            self._tiles[rank] = self._tiles[rank]._replace(**{array: new})
        self._publish(group, self.levels if array == "field" else self.levels[-1:])

    def _owners(self, array: str, rank: int, row: int) -> list[tuple[int, int]]:
        """The row's owner and the level of access, unless it is beyond the array."""
        ranks = self.job if array == "field" else self._group(self.pod_level, rank)
        return [
            (owner, max(at for at in self.levels if owner in self._group(at, rank)))
            for owner in ranks
            if row in getattr(self._tiles[owner], array)
        ]

    def _get(self, array: str, rank: int, row: int, nearest: int) -> int | None:
        for owner, level in self._owners(array, rank, row):
            if level >= nearest:
                return int(getattr(self._visible[level][owner], array)[row] & MASK)
        return None
