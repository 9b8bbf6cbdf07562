"""Reads the records of 0.4.0, in which slots were items, and a library's container had no parts but
its pickle and its arrays. Their paths have the step ("part", place among those items)."""

from __future__ import annotations

import collections
import io
import pickle
from typing import TYPE_CHECKING, Any, Optional

import numpy as np

from polder import _core, containers, kinds

if TYPE_CHECKING:
    from polder.changes import Change


def part_of(thing: Any, entry: Optional[_core.Entry], at: int) -> Any:
    if _was_pickled(type(thing)):
        return _arrays_in(thing)[at - 1]
    if slots := _slots_of(type(thing)):
        return getattr(thing, slots[at], NotImplemented)
    if isinstance(thing, np.ndarray) and isinstance(thing.base, np.ndarray):
        return thing.base
    if not entry:
        raise IndexError(at)
    return entry.item(at)


def upgraded(thing: Any, change: Change, is_new: bool) -> Change:
    """A container is left to `put_together`."""
    cls = type(thing)
    if change.form:
        change = change._replace(form=(*change.form, None, None))
    if is_new and kinds.has_attributes(cls) and not _was_pickled(cls):
        later = (
            kinds.attributes_of(thing).keys() - change.assigned.keys() - kinds.slots_of(cls).keys()
        )
        later -= kinds.unsaved_in(cls) or set()
        change = change._replace(deleted=[name for name in later if not name.startswith("__")])
    if change.items is None or not (slots := _slots_of(cls)):
        return change
    values = dict(zip(slots, change.items))
    empty = [name for name in values if values[name] is NotImplemented]
    assigned = {name: values[name] for name in values if name not in empty} | change.assigned
    return change._replace(assigned=assigned, deleted=change.deleted + empty, items=None)


def put_together(whole: Any, parts: list[Any]) -> bool:
    """Returns whether it is a container whose form has changed since."""
    if _was_pickled(type(whole)) and parts:
        made = kinds.attributes_of(containers.copy_of(parts))
        kinds.put_attributes(whole, made, kinds.attributes_of(whole))
    return _was_pickled(type(whole))


def _was_pickled(cls: type) -> bool:
    is_container = hasattr(cls, "__setitem__") and not kinds.home_of(cls)
    return is_container and _had_no_other_kind(cls) and kinds.is_read_in_full(cls)


def _had_no_other_kind(cls: type) -> bool:
    has_items = issubclass(cls, (list, tuple, dict, set, frozenset, collections.deque))
    return kinds.kind_of(cls) in (kinds.PLAIN, kinds.PICKLED) and not has_items


def _slots_of(cls: type) -> list[str]:
    names = (name for base in cls.__mro__ if kinds.home_of(base) for name in vars(base))
    slots = kinds.slots_of(cls).keys() - kinds.listed_as_unsaved(cls)
    return [name for name in names if name in slots] if _had_no_other_kind(cls) else []


def _arrays_in(whole: object) -> list[Any]:
    arrays = []

    class Pickler(pickle.Pickler):
        def persistent_id(self, part: object) -> Optional[int]:
            if not isinstance(part, np.ndarray):
                return None
            arrays.append(part)
            return len(arrays)

    Pickler(io.BytesIO(), 5).dump(whole)
    return arrays
