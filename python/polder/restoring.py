"""Makes the changes that saving.py has put into bytes."""

from __future__ import annotations

import contextlib
import io
import pickle
import sys
import traceback
import types
from typing import TYPE_CHECKING, Any, Iterator, Optional

import numpy as np

from polder import _core, buffers, containers, imports, kinds, makers, saves_of_0_4
from polder.changes import Change
from polder.constants import Constant
from polder.lost import NO_WAY, TOO_LATE, Lost
from polder.paths import LostOnTheWay, Paths, describe, frame_keys
from polder.putting import Deed, put_all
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


def restore(opened: _core.Survey, saved: bytes, guard: LoopGuard) -> None:
    """Called from the frame that has opened the loop. Paths are followed in `opened`, so no change
    leads one astray."""
    is_of_0_4 = not saved.startswith(HEAD)
    if is_of_0_4 and not np.__version__.startswith("1."):
        if opened.of_kind(kinds.ARRAY):
            guard.refuse_old_save("that saw no changes in the arrays of NumPy 2", ["an array"])
    try:
        with no_collections(), contextlib.closing(Paths(opened)) as paths:
            deeds = list(_Reader(saved, paths, guard).deeds(sys._getframe(1)))
            put_all(deeds, opened, guard, is_of_0_4)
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
        # A survey holds these weakly, and an early change may drop one that a path still needs.
        self._held = [*map(paths.survey.of_kind, (kinds.PLAIN, kinds.FILE, kinds.OPAQUE))]

    def deeds(self, caller: types.FrameType) -> Iterator[Deed]:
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
                is_idle = len(where) == 1 and not (change.assigned or change.deleted)
                if not is_idle and where[0][0] == "frame" and where[0][1] not in self._paths.frames:
                    self._guard.refuse_lost_function(where[0][1][0])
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
                    yield Deed(thing, change, is_new)
            elif self._is_of_0_4:
                yield Deed(thing, saves_of_0_4.upgraded(thing, change, is_new), is_new)
            else:
                yield Deed(thing, _without_later_names(thing, change) if is_new else change, is_new)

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
