"""Puts changes into the objects that a save has named."""

from __future__ import annotations

import contextlib
import sys
import types
import weakref
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from polder import _core, buffers, files, kinds, objects, saves_of_0_4
from polder.changes import Change
from polder.lost import NO_WAY, Lost
from polder.paths import is_mere_value

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard


class Deed(NamedTuple):
    thing: Any
    change: Change
    is_new: bool


def put_all(deeds: list[Deed], opened: _core.Survey, guard: LoopGuard, is_of_0_4: bool) -> None:
    for deed in deeds:
        _put_own_state(_without_unbinding(deed, guard))
    places = {
        id(it): (it, change.items)
        for it, change, _ in deeds
        if change.items is not None and kinds.kind_of(type(it)) == kinds.FILE
    }
    files.put_places([*places.values()], opened.of_kind(kinds.FILE))
    _Items([each for each in deeds if id(each.thing) not in places], is_of_0_4).put_all()


def put_early(thing: Any, change: Change, is_new: bool) -> None:
    """Saves call this: see early_parts.py. Within a cycle, a key may have no hash yet."""
    deed = Deed(thing, change, is_new)
    _put_own_state(deed)
    with contextlib.suppress(Exception):  # put_all() raises any that lasts
        _Items([deed], False).put_all()


def _without_unbinding(deed: Deed, guard: LoopGuard) -> Deed:
    if not isinstance(deed.thing, types.FrameType) or sys.version_info < (3, 13):
        return deed
    why = ", which it has deleted, and which this version of Python lets no rollback delete"
    lost = {key: Lost(guard, f"`{key}`{why}") for key in deed.change.deleted}
    return deed._replace(change=Change(lost | deed.change.assigned, []))


def _put_own_state(deed: Deed) -> None:
    """All but its items."""
    thing, change, is_new = deed
    if type(thing) is Lost:
        items = thing._items if change.items is None else change.items
        vars(thing).update(_names=(thing._names or {}) | change.assigned, _items=items)
        return
    if change.form and isinstance(thing, np.ndarray):
        buffers.put_form(thing, change.form)
    if change.cells is not None:
        buffers.put_cells(thing, change.cells)
    assigned = {
        key: value
        for key, value in change.assigned.items()
        if not _is_made_again(thing, key, value, is_new)
    }
    deleted = [*change.deleted, *assigned] if is_new else change.deleted  # for their order
    if assigned or deleted:
        objects.put_names(thing, assigned, deleted)


class _Items:
    """Puts items back in an order in which a key is whole before a set or a dict asks for its hash,
    and all else before a library's container is put together."""

    def __init__(self, deeds: list[Deed], is_of_0_4: bool):
        self._is_of_0_4 = is_of_0_4
        self._waiting = {
            id(each.thing): each
            for each in deeds
            if each.change.items is not None and type(each.thing) is not Lost
        }
        self._whole: set[int] = set()

    def put_all(self) -> None:
        def rank(deed: Deed) -> int:
            is_librarys = kinds.kind_of(type(deed.thing)) == kinds.PICKLED
            return 2 if is_librarys else isinstance(deed.thing, (dict, set, frozenset))

        for deed in sorted(self._waiting.values(), key=rank):
            self._put(deed.thing)

    def _put(self, thing: Any) -> None:
        if id(thing) not in self._waiting:
            return
        change = self._waiting.pop(id(thing)).change
        items = change.items or []
        if issubclass(type(thing), (dict, set, frozenset)):
            for key in items[:: 1 + isinstance(thing, dict)]:
                self._make_whole(key)
        if isinstance(thing, (set, frozenset)):
            _core.put_set(thing, items, change.form or b"")
        elif not (self._is_of_0_4 and saves_of_0_4.put_together(thing, items)):
            objects.put_parts(thing, items)

    def _make_whole(self, key: Any) -> None:
        """Only what has a hash of its own, or a dict with plain keys, can enter that of the key."""
        open_ends = [key]
        while open_ends:
            cls = type(part := open_ends.pop())
            is_leaf = kinds.kind_of(cls) == kinds.VALUE or cls.__hash__ is object.__hash__
            if is_leaf or cls is Lost or id(part) in self._whole:
                continue
            self._whole.add(id(part))
            if isinstance(part, frozenset) or isinstance(part, dict) and self._has_plain_keys(part):
                self._put(part)
            open_ends += kinds.attributes_of(part).values()
            open_ends += (
                part
                if isinstance(part, tuple)
                else [part()]
                if isinstance(part, weakref.ref)
                else ()
            )

    def _has_plain_keys(self, mapping: Any) -> bool:
        deed = self._waiting.get(id(mapping))
        return bool(deed and all(map(is_mere_value, (deed.change.items or [])[::2])))


def _is_made_again(thing: Any, name: Any, value: object, is_new: bool) -> bool:
    """An attribute may have joined `__unsaved__` since the save. A class that pickles itself makes
    again what has no pickle."""
    if name in kinds.listed_as_unsaved(thing if isinstance(thing, type) else type(thing)):
        return True
    has_no_pickle = isinstance(value, Lost) and NO_WAY in value._what
    return has_no_pickle and is_new and name in kinds.attributes_of(thing)
