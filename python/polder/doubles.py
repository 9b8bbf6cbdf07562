"""A save may come later than its survey. A class's own pickle must still show the surveyed state,
if the class builds from it what a restore cannot put back, such as a closure. So the object has
its surveyed attributes while it is asked, with doubles for the parts that have changed since."""

from __future__ import annotations

import contextlib
import operator
import types
from typing import Any, Iterator, Optional

import numpy as np

from polder import _core, buffers, kinds, makers
from polder.paths import pairs_in

_MOST_DEPTH = 16
_SEQUENCES = list, tuple, dict
_RESTORED_ANYWAY = kinds.PLAIN, kinds.ARRAY, kinds.PICKLED


class Doubles:
    def __init__(self, survey: _core.Survey):
        self._survey = survey
        self._doubles: dict[int, Any] = {}  # by the id of a surveyed object, which may be its own
        self._originals: dict[int, Any] = {}

    def reduce(self, thing: Any) -> Any:
        """As `__reduce_ex__` would have answered at the survey."""
        entry = self._survey.find(thing)
        if not entry or entry.kind != kinds.PLAIN or kinds.compiled_base(entry.type) is not object:
            return thing.__reduce_ex__(5)
        parts = filter(None, map(self._survey.find, entry.attributes()[1::2]))
        if all(part.kind in _RESTORED_ANYWAY for part in parts):
            return thing.__reduce_ex__(5)
        self._doubles[id(thing)] = thing
        if (then := self._earlier_attributes(thing, entry, _MOST_DEPTH)) is not None:
            # It may look a part up by its identity, which no double has.
            with contextlib.suppress(LookupError, ValueError), _having(thing, then):
                return self._with_originals(thing.__reduce_ex__(5), _MOST_DEPTH)
        return thing.__reduce_ex__(5)

    def _double_of(self, thing: Any, depth: int) -> Any:
        """Itself, unless it or a part has changed."""
        if id(thing) not in self._doubles and depth > 0 and (entry := self._survey.find(thing)):
            self._doubles[id(thing)] = thing  # for a cycle
            self._doubles[id(thing)] = double = self._make(thing, entry, depth - 1)
            self._originals[id(double)] = thing
        return self._doubles.get(id(thing), thing)

    def _make(self, thing: Any, entry: _core.Entry, depth: int) -> Any:
        cls = entry.type
        has_ended = type(thing) is not cls
        if cls in _SEQUENCES and entry.kind == kinds.PLAIN:
            items = entry.items()
            for at in entry.followed_items():
                if cls is not dict or at % 2:
                    items[at] = self._double_of(items[at], depth)
            if not has_ended and _are_same(items, _items_of(thing)):
                return thing
            return _sequence_of(cls, items)
        if cls is np.ndarray and entry.bytes and entry.content is not None:
            cells = buffers.content_of(entry)
            return thing if cells.tobytes() == thing.tobytes() else cells.copy("K")
        # The end of a double must close nothing.
        is_plain = entry.kind == kinds.PLAIN and not hasattr(cls, "__del__")
        if not is_plain or kinds.compiled_base(cls) not in (object, types.SimpleNamespace):
            return thing
        if (then := self._earlier_attributes(thing, entry, depth)) is None:
            return thing
        kinds.put_attributes(double := makers.blank(cls), then)
        return double

    def _earlier_attributes(
        self, thing: Any, entry: _core.Entry, depth: int
    ) -> Optional[dict[str, Any]]:
        """None if it has them still."""
        has_ended = type(thing) is not entry.type
        now = {} if has_ended else kinds.attributes_of(thing)
        then = {key: self._double_of(it, depth) for key, it in pairs_in(entry.attributes()).items()}
        then |= {key: now[key] for key in kinds.unsaved_in(entry.type) or () if key in now}
        is_same = then.keys() == now.keys() and all(then[key] is now[key] for key in now)
        return None if is_same and not has_ended else then

    def _with_originals(self, value: Any, depth: int) -> Any:
        if id(value) in self._originals:
            return self._originals[id(value)]
        if type(value) not in _SEQUENCES or depth == 0 or self._survey.find(value):
            return value
        items = _items_of(value)
        originals = [self._with_originals(each, depth - 1) for each in items]
        return value if _are_same(originals, items) else _sequence_of(type(value), originals)


@contextlib.contextmanager
def _having(thing: Any, attributes: dict[str, Any]) -> Iterator[None]:
    """Its own `__dict__` is set aside untouched."""
    slots = kinds.slots_of(type(thing))
    own = {key: it for key, it in kinds.attributes_of(thing).items() if key in slots}
    if type(thing).__dictoffset__:
        own["__dict__"] = object.__getattribute__(thing, "__dict__")
        attributes = {"__dict__": {}, **attributes}
    try:
        kinds.put_attributes(thing, attributes, slots)
        yield
    finally:
        kinds.put_attributes(thing, own, slots)


def _items_of(sequence: Any) -> list[Any]:
    is_dict = type(sequence) is dict
    return [each for pair in sequence.items() for each in pair] if is_dict else list(sequence)


def _sequence_of(cls: Any, items: list[Any]) -> Any:
    return pairs_in(items) if cls is dict else cls(items)


def _are_same(some: list[Any], others: list[Any]) -> bool:
    return len(some) == len(others) and all(map(operator.is_, some, others))
