"""The large arrays that the record of a finished loop leaves out."""

from __future__ import annotations

import collections
import sys
import weakref
from types import FrameType
from typing import Any, NamedTuple, Optional

import numpy as np

from polder import _core
from polder.buffers import owner_of
from polder.paths import pairs_in

LARGE_BYTES = 1 << 16


class Spent(NamedTuple):
    """What a save need not hold. The variables get placeholders, so no stale cell can be read."""

    frame: Optional[_core.Entry] = None
    names: tuple[str, ...] = ()
    arrays: frozenset[int] = frozenset()  # the ids of those that own the cells


class Scratch:
    """Those that only the loop's own function holds, and that it has done with after the loop."""

    def __init__(self, frame: FrameType, names: list[str]):
        """When the loop opens, before a survey holds the values. Nothing after it reads `names`."""
        self._code, self._names = frame.f_code, names
        self._unshared = _held_only_by(frame, names) if names else set()

    def spent(self, before: _core.Survey, now: _core.Survey, needed: frozenset[int]) -> Spent:
        """The loop itself may have handed an array on. Such are `needed`."""
        frames = [each for each in now.frames if each.object is self._code]
        variables = pairs_in(frames[-1].attributes()) if frames else {}
        owners = {key: owner_of(variables[key]) for key in self._names if key in variables}
        arrays = frozenset(id(it) for it in owners.values() if self._is_spent(it, before, now))
        arrays -= needed
        names = tuple(key for key, owner in owners.items() if id(owner) in arrays)
        return Spent(frames[-1], names, arrays) if frames else Spent()

    def _is_spent(self, owner: Any, before: _core.Survey, now: _core.Survey) -> bool:
        """One that is as it was costs nothing."""
        old, new = before.find(owner), now.find(owner)
        if not new or not _is_large(owner):
            return False
        return not old or id(owner) in self._unshared and not old.has_content_of(new)


def _is_large(owner: Any) -> bool:
    is_plain = type(owner) is np.ndarray and owner.flags.owndata and not owner.dtype.hasobject
    return is_plain and owner.nbytes > LARGE_BYTES


def _held_only_by(frame: FrameType, names: list[str]) -> set[int]:
    """The ids of the large arrays to which, and to whose views, nothing else refers."""
    arrays, expected = _arrays_in(frame, names)
    shared = {
        id(owner_of(arrays[key]))
        for key in arrays
        # The other two are those of `arrays` and of the call.
        if sys.getrefcount(arrays[key]) != expected[key] + 2 or weakref.getweakrefcount(arrays[key])
    }
    return {id(owner_of(each)) for each in arrays.values()} - shared


def _arrays_in(frame: FrameType, names: list[str]) -> tuple[dict[int, Any], dict[int, int]]:
    """By id, with the references that they have from those variables and from each other."""
    arrays: dict[int, Any] = {}
    references: dict[int, int] = collections.defaultdict(int)
    for value in map(_core.variables_of(frame).get, names):
        if _is_large(owner_of(value)):
            references[id(value)] += 1
            while value is not None and id(value) not in arrays:
                arrays[id(value)] = value
                value = value.base
                references[id(value)] += 1
    return arrays, references
