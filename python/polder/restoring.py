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
from polder.paths import Path, Paths, describe, frame_keys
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
                yield thing, change if is_new else self._past_caches(thing, where, change), is_new

    def _past_caches(self, thing: Any, path: Path, change: Change) -> Change:
        """An attribute with `_`, or a key of a dict there, stays empty if its first value has no
        pickle, so that the program fills it again. An earlier value would be stale."""
        items = change.items if isinstance(thing, dict) and change.items else []
        values = *change.assigned.values(), *items[1::2]
        if isinstance(thing, types.FrameType) or not any(map(_has_no_pickle, values)):
            return change
        is_cache = isinstance(thing, dict) and self._paths.is_private(path)

        def is_kept(names: Any, key: Any, value: Any) -> bool:
            is_private = is_cache or objects.is_private(thing, key)
            return not (is_private and _has_no_pickle(value) and names.get(key) is None)

        names = thing if type(thing) is dict else getattr(thing, "__dict__", {})
        assigned = {key: it for key, it in change.assigned.items() if is_kept(names, key, it)}
        kept = (pair for pair in zip(items[::2], items[1::2]) if is_kept(thing, *pair))
        parts = [part for pair in kept for part in pair] if items else change.items
        return change._replace(assigned=assigned, items=parts)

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


def _has_no_pickle(value: object) -> bool:
    """Of a tuple too, if that holds for a part."""
    if type(value) is tuple:
        return any(map(_has_no_pickle, value))
    return type(value) is Lost and value._what.endswith(NO_WAY)


def _make(thing: Any, change: Change, is_new: bool) -> None:
    if change.form:
        objects.put_form(thing, *change.form)
    if change.items is not None:
        objects.put_parts(thing, change.items)
    if change.cells is not None:
        np.copyto(objects.cells_of(thing), change.cells)
    # A library's object makes again what it cannot pickle, and so does a class that pickles itself.
    is_instance = not isinstance(thing, (dict, type, types.FrameType, types.SimpleNamespace))
    is_librarys = is_instance and not objects.home_of(type(thing))
    assigned = {
        key: value
        for key, value in change.assigned.items()
        if not (isinstance(value, Lost) and _has_no_pickle(value))
        or not (is_librarys or is_new and key in vars(thing))
    }
    if assigned or change.deleted:
        objects.put_names(thing, assigned, change.deleted)
