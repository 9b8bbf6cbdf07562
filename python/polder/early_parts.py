"""A class's own code runs as its pickle loads, and may build anything from the parts that it gets.

But a restore fills objects only after all have loaded. So those parts are also filled before.
"""

from __future__ import annotations

import gc
import operator
from typing import Any, Callable, Iterator, Optional

from polder import _core, kinds

_CONTAINERS = tuple, list, dict, set, frozenset


class Call:
    """Loads as the result of a function, and is given as `__reduce__` would give that."""

    def __init__(self, *reduced: Any):
        self.reduced = reduced


Filling = Callable[[_core.Entry], Optional[Call]]


class EarlyParts:
    def __init__(self, now: _core.Survey):
        self._now = now
        self._seen: dict[int, object] = {}

    def whole(self, value: Any, filling: Filling) -> Any:
        """Loads as `value`, once all that it leads to is filled. Only a cycle comes later."""
        lasting = [value] if self._now.find(value) else self._parts_of(value)
        if not any(map(self._may_have_parts, lasting)):
            return value
        fillings = Call(list, (), None, self._fillings(value, filling))
        return Call(operator.getitem, ((fillings, value), 1))

    def _fillings(self, value: Any, filling: Filling) -> Iterator[Optional[Call]]:
        """Parts come before their owners. To pickle one may begin another walk."""
        way = [(None, iter([value]))]
        while way:
            for part in way[-1][1]:
                if id(part) not in self._seen and self._may_have_parts(part):
                    self._seen[id(part)] = part
                    way.append((part, iter(self._parts_of(part))))
                    break
            else:
                if (entry := self._now.find(way.pop()[0])) and (call := filling(entry)):
                    yield from (call, None)  # a pickler looks one ahead

    def _may_have_parts(self, thing: Any) -> bool:
        entry = self._now.find(thing)
        return entry.kind in kinds.WITH_PARTS if entry else isinstance(thing, _CONTAINERS)

    def _parts_of(self, thing: Any) -> list[Any]:
        if entry := self._now.find(thing):
            return [*map(entry.item, entry.followed_items()), *entry.attributes()[1::2]]
        return gc.get_referents(thing) if isinstance(thing, _CONTAINERS) else []
