"""What recorder.cpp must read, write and print."""

import functools
import math
import struct
from typing import NamedTuple

from promises.nest import MASK, Oracle, Place, Workload, Write, mix

PAGES = 64
PAGE_WORDS = 1025


class Tile(NamedTuple):
    viewed: int = 0
    put: int = 0
    added: int = 0
    floats: float = 0.0
    mail: tuple[tuple[int, int], ...] = ()


def written(writer: int, value: int, tile: Tile) -> Tile:
    added, floats = tile.added + value & MASK, tile.floats + (value / 3 - 7e8)
    return Tile(tile.viewed, value, added, floats, (*tile.mail, (writer, value)))


def fold(value: float) -> int:
    low, high = struct.unpack("<II", struct.pack("<d", value))
    return int(low ^ high)


class Recorder(Oracle[Tile]):
    def __init__(self, workload: Workload) -> None:
        super().__init__(workload, Tile())
        self._pages = [[0] * PAGES for _ in self.job]

    def word_names(self) -> list[str]:
        reads = [f"read at level {level}" for level in self.levels]
        return ["sum of adds", "messages", "collectives", "tile and halo", *reads, "value written"]

    def _read(self, rank: int, place: Place, turn: int) -> list[int]:
        words = [
            self._tiles[rank].added,
            self._read_mail(rank),
            self._reduced[place.level][rank] or mix(0, 0),
            self._read_views(rank, turn, place.nearest) if place.level == self.pod_level else 0,
        ]
        for at in self.levels:
            skipped = at < place.nearest_get
            words.append(0 if skipped else self._read_cells(at, self._peer(rank, at, turn)))
        return words

    def _write(self, rank: int, place: Place, turn: int, value: int) -> None:
        for at in self.levels:
            change = functools.partial(written, rank, mix(value, at))
            self._pending[at][rank].append(Write(self._peer(rank, at, value), change))
        if place.level == self.pod_level:
            self._tiles[rank] = self._tiles[rank]._replace(viewed=value)
            self._pages[rank][turn % PAGES] = value

    def _reduce(self, level: int, values: list[int], turn: int) -> int:
        return mix(fold(math.fsum(value / 7 for value in values)), max(values))

    def _read_cells(self, level: int, owner: int) -> int:
        tile = self._visible[level][owner]
        return mix(mix(mix(fold(tile.floats), tile.viewed), tile.put), tile.added)

    def _read_mail(self, rank: int) -> int:
        digest = 0
        for writer, value in sorted(self._tiles[rank].mail, key=lambda message: message[0]):
            digest = mix(mix(digest, writer), value)
        self._tiles[rank] = self._tiles[rank]._replace(mail=())
        return digest

    def _read_views(self, rank: int, turn: int, nearest: int) -> int:
        digest = self._pages[rank][(turn * 7 + 3) % PAGES] * PAGE_WORDS & MASK
        for neighbour in (rank - 1, rank + 1):
            if tile := self._halo(rank, neighbour, nearest):
                digest = mix(digest, tile.viewed)
        return digest
