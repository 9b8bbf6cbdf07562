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


def state_of(entry: _core.Entry) -> tuple[list[Any], dict[str, Any], Any, Any]:
    """The items, attributes, form and cells that a survey of that release would have seen."""
    thing, cls, pairs = entry.object, entry.type, entry.attributes()
    names = {
        name: value
        for name, value in zip(pairs[::2], pairs[1::2])
        if not name.startswith("__") and name not in kinds.slots_of(cls)
    }
    if _was_pickled(cls):
        return _taken_apart(thing), {}, None, None
    if slots := _slots_of(cls):
        return [getattr(thing, name, NotImplemented) for name in slots], names, None, None
    if entry.kind == kinds.ARRAY:
        if isinstance(thing.base, np.ndarray):
            return [thing.base], names, entry.form[:2], None
        if thing.dtype == object:
            return entry.items(), names, entry.form[:2], None
        return [], names, entry.form[:2], np.asarray(thing) if thing.flags.writeable else None
    is_librarys = entry.kind == kinds.FUNCTION and entry.items()[:1] in ([], [None])
    if is_librarys or issubclass(cls, (property, *kinds.VIEWS_OF_DICTS)):
        return [], {}, None, None
    return entry.items()[: 5 if issubclass(cls, kinds.BOUND) else None], names, None, None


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


def _taken_apart(whole: object) -> list[Any]:
    file, arrays = io.BytesIO(), []

    class Pickler(pickle.Pickler):
        def persistent_id(self, part: object) -> Optional[int]:
            if not isinstance(part, np.ndarray):
                return None
            arrays.append(part)
            return len(arrays)

    try:
        Pickler(file, 5).dump(whole)
    except Exception:
        return []
    return [file.getvalue(), *arrays]
