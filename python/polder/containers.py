"""The arrays, lists and dictionaries through which a loop can hand results to its program."""

from __future__ import annotations

import operator
from typing import Any, Iterable

import numpy as np

from polder.callees import Search
from polder.uses import is_file

_KINDS = (np.ndarray, list, tuple, dict)


class Containers:
    """Those that a search leads to, and how they are now."""

    def __init__(self, inside: Search):
        self._copies = [(each, each.copy()) for each in _within(inside.objects())]

    def forget_unchanged(self) -> None:
        self._copies = [(now, before) for now, before in self._copies if not _is_same(now, before)]

    def forget_scratch(self, outside: Search) -> None:
        """That is what the rest of the program cannot reach, or names only with `_` in front."""
        named = outside.named()
        public = {id(value) for name, value in named if not name.startswith("_")}
        private = {id(value) for _, value in named} - public
        seen = _within(value for value in outside.objects() if id(value) not in private)
        owners = {id(_owner(each)) for each in seen}
        self._copies = [pair for pair in self._copies if id(_owner(pair[0])) in owners]

    def __bool__(self) -> bool:
        return bool(self._copies)

    def put_back(self) -> None:
        for now, before in self._copies:
            if isinstance(now, dict):
                now.clear()
                now.update(before)
            else:
                now[slice(None) if isinstance(now, list) else ...] = before


def _within(values: Iterable[object]) -> list[Any]:
    """At any depth. Views that have expired are not writeable."""
    found: list[Any] = []
    seen = set()
    open_ends: list[Any] = list(values)
    while open_ends:
        value = open_ends.pop()
        if not issubclass(type(value), _KINDS) or id(value) in seen:
            continue
        seen.add(id(value))
        if isinstance(value, np.ndarray):
            cells = np.ndarray.view(value, np.ndarray)
            found += [cells] if cells.flags.writeable and not is_file(value) else []
        else:
            items = value.values() if isinstance(value, dict) else value
            if any(issubclass(kind, _KINDS) for kind in set(map(type, items))):
                open_ends += items
            found += [] if isinstance(value, tuple) else [value]
    return found


def _owner(value: object) -> object:
    while isinstance(value, np.ndarray) and isinstance(value.base, np.ndarray):
        value = value.base
    return value


def _is_same(now: Any, before: Any) -> bool:
    if isinstance(now, np.ndarray):
        return bool(now.tobytes() == before.tobytes())
    if isinstance(now, dict):
        now, before = [*now, *now.values()], [*before, *before.values()]
    return len(now) == len(before) and all(map(operator.is_, now, before))
