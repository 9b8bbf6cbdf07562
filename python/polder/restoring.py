"""Makes the changes that saving.py has put into bytes."""

from __future__ import annotations

import io
import pickle
import sys
import traceback
import types
from typing import TYPE_CHECKING, Any, Iterator, Optional

import numpy as np

from polder import _core, imports, objects
from polder.changes import Change, Lost
from polder.paths import Paths, describe, frame_keys
from polder.saving import NO_WAY

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard


def restore(opened: _core.Survey, saved: bytes, guard: LoopGuard) -> None:
    """Called from the frame that has opened the loop. It changes nothing until all paths have been
    followed, and a new object gets its attributes before a set or a dict asks for its hash."""
    try:
        changes = list(_Reader(saved, Paths(opened), guard).changes(sys._getframe(1)))
        for thing, change, is_new in sorted(changes, key=lambda it: isinstance(it[0], (dict, set))):
            _make(thing, change, is_new)
    except _core.Error:
        raise
    except Exception as error:
        guard.refuse(f"a variable{NO_WAY} ({error!r})")


class _Reader(pickle.Unpickler):
    def __init__(self, saved: bytes, paths: Paths, guard: LoopGuard):
        self._file, self._size = io.BytesIO(saved), len(saved)
        super().__init__(self._file)
        self._paths, self._guard = paths, guard
        self._imported: Optional[Paths] = None
        self._made: dict[bytes, Any] = {}

    def changes(self, caller: types.FrameType) -> Iterator[tuple[Any, Change, bool]]:
        stack = [frame for frame, _ in traceback.walk_stack(caller)][::-1]
        frames = [frame for frame in stack if objects.has_variables(frame.f_globals)]
        keys = frame_keys(frame.f_code for frame in frames)
        running = {(("frame", key),): frame for key, frame in zip(keys, frames)}
        while self._file.tell() < self._size:
            where, change = self.load()
            if where is None:
                self._imported = imports.again(change, self._paths.survey, self._guard)
                continue
            is_new = isinstance(where, list)
            try:
                thing = where[0] if is_new else running.get(where) or self._paths.follow(where)
            except KeyError:  # the program has been edited
                continue
            if isinstance(change, str):
                self._guard.refuse(change)
            if not isinstance(thing, Lost):
                yield thing, change, is_new

    def persistent_load(self, name: bytes) -> Any:
        if name not in self._made:
            self._made[name] = self._object_for(*pickle.loads(name))
        return self._made[name]

    def _object_for(self, what: str, detail: Any) -> Any:
        if what == "path":
            try:
                return self._paths.follow(detail)
            except LookupError:
                return Lost(self._guard, describe(detail) + NO_WAY)
        if what == "imported" and self._imported:
            return self._imported.follow(detail)
        if what == "empty":
            return detail[0]()
        return self._guard.worker if what == "worker" else Lost(self._guard, detail)


def _make(thing: Any, change: Change, is_new: bool) -> None:
    if change.form:
        objects.put_form(thing, *change.form)
    if change.items is not None:
        objects.put_parts(thing, change.items)
    if change.cells is not None:
        np.copyto(objects.cells_of(thing), change.cells)
    assigned = {
        key: value
        for key, value in change.assigned.items()
        if not _is_made_again(thing, key, value, is_new)
    }
    if assigned or change.deleted:
        objects.put_names(thing, assigned, change.deleted)


def _is_made_again(thing: Any, name: Any, value: object, is_new: bool) -> bool:
    """An attribute may have joined `__unsaved__` since the save. A class that pickles itself makes
    again what has no pickle, and so does a library in its private attributes."""
    cls = thing if isinstance(thing, type) else type(thing)
    if name in (objects.unsaved_in(cls) or ()):
        return True
    if not isinstance(value, Lost) or not value._what.endswith(NO_WAY):
        return False
    is_instance = not isinstance(thing, (dict, type, types.FrameType, *objects.OPEN_TO_ANY_NAME))
    is_librarys = is_instance and not objects.home_of(cls) and name.startswith("_")
    return is_librarys or is_new and name in vars(thing)
