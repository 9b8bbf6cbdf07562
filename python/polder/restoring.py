"""Makes the changes that saving.py has put into bytes."""

from __future__ import annotations

import contextlib
import io
import pickle
import sys
import traceback
import types
import weakref
from typing import TYPE_CHECKING, Any, Iterator, NamedTuple, Optional

import numpy as np

from polder import _core, buffers, containers, imports, kinds, makers, objects, saves_of_0_4
from polder.changes import Change
from polder.constants import Constant
from polder.lost import NO_WAY, TOO_LATE, Lost
from polder.paths import LostOnTheWay, Paths, describe, frame_keys, is_mere_value
from polder.saving import HEAD, no_collections

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard

# By the names that they had in polder.saving of 0.4.0.
_FORMER_MAKERS = {
    "_made_or_lost": makers.made_or_lost,
    "_set_state": makers.set_state,
    "_record_of": makers.record_of,
    "_array_of": makers.array_of,
    "_view_of": buffers.view_of,
}


class _Deed(NamedTuple):
    thing: Any
    change: Change
    is_new: bool


def restore(opened: _core.Survey, saved: bytes, guard: LoopGuard) -> None:
    """Called from the frame that has opened the loop. It changes nothing until all paths have been
    followed."""
    is_of_0_4 = not saved.startswith(HEAD)
    if is_of_0_4 and not np.__version__.startswith("1."):
        if opened.of_kind(kinds.ARRAY):
            guard.refuse_old_save("that saw no changes in the arrays of NumPy 2", ["an array"])
    try:
        with no_collections(), contextlib.closing(Paths(opened)) as paths:
            deeds = list(_Reader(saved, paths, guard).deeds(sys._getframe(1)))
            for deed in deeds:
                _put_own_state(deed, guard)
            _Items(deeds, is_of_0_4).put_all()
            if tables := [each.thing for each in deeds if kinds.is_table(type(each.thing))]:
                earlier = [it for it in opened.of_kind(kinds.PICKLED) if kinds.is_table(type(it))]
                containers.link_tables(earlier + tables)
    except _core.Error:
        raise
    except Exception as error:
        guard.refuse(f"a variable{NO_WAY} ({error!r})")


class _Reader(pickle.Unpickler):
    def __init__(self, saved: bytes, paths: Paths, guard: LoopGuard):
        self._file, self._size = io.BytesIO(saved), len(saved)
        self._is_of_0_4 = not saved.startswith(HEAD)
        self._file.seek(0 if self._is_of_0_4 else len(HEAD))
        super().__init__(self._file)
        self._paths, self._guard = paths, guard
        self._imported: Optional[Paths] = None
        self._made: dict[bytes, Any] = {}

    def deeds(self, caller: types.FrameType) -> Iterator[_Deed]:
        stack = [frame for frame, _ in traceback.walk_stack(caller)][::-1]
        frames = [frame for frame in stack if kinds.has_variables(frame.f_globals)]
        keys = frame_keys(frame.f_code for frame in frames)
        running = {(("frame", key),): frame for key, frame in zip(keys, frames)}
        while self._file.tell() < self._size:
            where, change = self.load()
            if where is None:
                self._imported = imports.again(
                    change, self._paths.survey, self._guard, self._is_of_0_4
                )
                continue
            is_given = isinstance(where, list)
            try:
                thing = where[0] if is_given else running.get(where) or self._paths.follow(where)
            except KeyError:  # the program has been edited
                continue
            except IndexError:
                if not isinstance(change, str):
                    raise
            except LostOnTheWay as error:
                self._refuse_way_through(*error.args)
                continue
            if isinstance(change, str):
                self._guard.refuse(change)
            is_new = is_given and "__dict__" not in change.assigned
            if type(thing) is Lost:
                if thing._what.endswith(TOO_LATE):
                    self._refuse_way_through(thing._what)
                if not self._is_of_0_4 and (is_new or thing._names is not None):
                    yield _Deed(thing, change, is_new)
            elif self._is_of_0_4:
                yield _Deed(thing, saves_of_0_4.upgraded(thing, change, is_new), is_new)
            else:
                yield _Deed(
                    thing, _without_later_names(thing, change) if is_new else change, is_new
                )

    def _refuse_way_through(self, what: str) -> None:
        """The changed object may have other names, by which the program goes on to use it."""
        if not self._is_of_0_4:
            self._guard.refuse(what)
        self._guard.refuse_old_save("that lost the parts of such values", [f"a part of {what},"])

    def find_class(self, module: str, name: str) -> Any:
        is_former = module == "polder.saving"
        return _FORMER_MAKERS[name] if is_former else super().find_class(module, name)

    def persistent_load(self, name: bytes) -> Any:
        if name not in self._made:
            self._made[name] = self._object_for(*pickle.loads(name)[:2])
        return self._made[name]

    def _object_for(self, what: str, detail: Any) -> Any:
        if what == "path":
            try:
                return self._paths.follow(detail)
            except LookupError:
                return Lost(self._guard, describe(detail) + NO_WAY)
        if what == "imported" and self._imported:
            return self._imported.follow(detail)
        if what == "constant":
            return self._constant(*detail)
        if what == "vars":
            return vars(self.persistent_load(detail))
        if what == "empty":
            return frozenset([None]) if detail[0] is frozenset else detail[0]()  # no shared one
        return (
            self._guard.worker
            if what == "worker"
            else Lost(self._guard, detail, what == "lost key")
        )

    def _constant(self, constant: Constant, what: str) -> Any:
        """One that a variable led to would have had a path, so the name has since got another."""
        with contextlib.suppress(LookupError):
            if not self._paths.survey.find(thing := constant.find()) or callable(thing):
                return thing
        has_pickle = isinstance(constant.likeness, bytes)
        lost = Lost(self._guard, what)
        return makers.made_or_lost(lost, pickle.loads, constant.likeness) if has_pickle else lost


def _without_later_names(thing: Any, change: Change) -> Change:
    """A class's own pickle shows an object as it was at the save, which may be too late."""
    if not kinds.has_attributes(type(thing)):
        return change
    later = kinds.attributes_of(thing).keys() - change.assigned.keys()
    return change._replace(deleted=list(later - (kinds.unsaved_in(type(thing)) or set())))


def _put_own_state(deed: _Deed, guard: LoopGuard) -> None:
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
    if isinstance(thing, types.FrameType) and sys.version_info >= (3, 13):
        why = ", which it has deleted, and which this version of Python lets no rollback delete"
        assigned, deleted = {key: Lost(guard, f"`{key}`{why}") for key in deleted} | assigned, []
    if assigned or deleted:
        objects.put_names(thing, assigned, deleted)


class _Items:
    """Puts items back in an order in which a key is whole before a set or a dict asks for its hash,
    and all else before a library's container is put together."""

    def __init__(self, deeds: list[_Deed], is_of_0_4: bool):
        self._is_of_0_4 = is_of_0_4
        self._waiting = {
            id(each.thing): each
            for each in deeds
            if each.change.items is not None and type(each.thing) is not Lost
        }
        self._whole: set[int] = set()

    def put_all(self) -> None:
        def rank(deed: _Deed) -> int:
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
