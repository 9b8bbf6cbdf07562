"""Puts a loop's changes into bytes.

After `HEAD`, they are pickles of (where, change), one after another. `where` is a path, or a list
of one object. A text in place of the change says why there is none. If the loop has imported
modules of the program, the first is (None, what imports.py keeps of them).
"""

from __future__ import annotations

import contextlib
import gc
import io
import math
import pickle
import sys
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Iterator

import numpy as np

from polder import _core, constants, imports, kinds, objects
from polder.changes import Change, change_between, differences
from polder.lost import NO_WAY, TOO_LATE, Lost
from polder.paths import Path, Paths, describe, is_ordered
from polder.scratch import LARGE_BYTES, Spent
from polder.writer import NO_PLACE, NO_ROOM, Writer

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard

HEAD = b"2"  # the records of 0.4.0 have none
_SPENT = ", which was not saved, as its function does not name it after that loop"


def encode(
    before: _core.Survey,
    now: _core.Survey,
    guard: LoopGuard,
    is_late: bool,
    is_over: bool,
    is_short_of_room: bool,
) -> bytes:
    most_bytes = LARGE_BYTES if is_short_of_room else sys.maxsize
    with no_collections(), contextlib.closing(Paths(before)) as paths:
        return HEAD + _Record(paths, now, guard, is_late, is_over, most_bytes).encoded()


@contextlib.contextmanager
def no_collections() -> Iterator[None]:
    """Surveys keep some objects only weakly, and those must not end while their ids are in use."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@dataclass
class _Record:
    paths: Paths  # of the loop's start
    now: _core.Survey
    guard: LoopGuard
    is_late: bool  # the program had gone on by `now`, so the values that count are not known
    is_over: bool  # the loop has ended, and none of its supersteps runs again
    most_bytes: int
    # What earlier tries have shown.
    is_deep: bool = False
    unwritable: set[str] = field(default_factory=set)  # variables
    needed: frozenset[int] = frozenset()  # arrays that had seemed to be scratch

    def encoded(self) -> bytes:
        if self.guard.unsaved:
            return pickle.dumps(([None], self.guard.unsaved))
        while True:
            file = io.BytesIO()
            writer = Writer(file, self.paths, self.now, self.guard, self.most_bytes, self.is_deep)
            try:
                if self._write_all(writer):
                    return file.getvalue()
            except Warning:  # which the program has made an error
                raise
            except Exception as error:  # of some class's own pickling, which has spoilt the file
                if isinstance(error, RecursionError) and not self.is_deep:
                    self.is_deep = True
                    continue
                self.guard.warn(refusal := f"{writer.name or 'a variable'}{NO_WAY} ({error})")
                if not writer.name or writer.name in self.unwritable:
                    return pickle.dumps(([None], refusal))
                self.unwritable.add(writer.name)

    def _write_all(self, writer: Writer) -> bool:
        """Returns whether all that it has left out as scratch is so."""
        paths, before, now, scratch = self.paths, self.paths.survey, self.now, self.guard.scratch
        if modules := imports.between(before, now):
            imported = imports.Imported(modules, now, before)
            writer.dump(
                (None, f"the module {modules[0]}{TOO_LATE}" if self.is_late else imported.state())
            )
            writer.imported = imported.paths
            self.needed |= {id(each) for each in imported.things()}
        spent = scratch.spent(before, now, self.needed) if scratch and self.is_over else Spent()
        stale = [each for each in before.doubtful() if not isinstance(each, np.ndarray)]
        for doubtful in filter(None, map(paths.to, now.doubtful() + stale)):
            writer.dump((doubtful, describe(doubtful) + TOO_LATE))
        for way in map(paths.to, filter(objects.moves_unseen, before.of_kind(kinds.ITERATOR))):
            if way and self.guard.names([key for how, key in way if how == "."][-1]):
                self.guard.warn(describe(way) + NO_PLACE)
                writer.dump((way, describe(way) + NO_PLACE))
        for path, old, new in differences(paths, now):
            if id(new.object) in spent.arrays:
                continue
            change = change_between(old, new)
            if new is spent.frame:
                change.assigned.update(
                    {key: Lost(self.guard, f"`{key}`{_SPENT}") for key in spent.names}
                )
            if kinds.has_place_in_fortran(new.type):
                change = change._replace(items=None)
                if new.object.initialized is not False:
                    change.assigned["initialized"] = Lost(
                        self.guard, describe(path[:-1]) + NO_PLACE
                    )
            refusal = self._refusal(path, old, new, change)
            writer.write(path, describe(path), refusal or change._replace(assigned={}))
            self._write_assigned(writer, path, new, change)
        for thing, names in now.shared_names():
            is_written = all(paths.to(each) or writer.has_written(each) for each in (thing, names))
            if is_written:
                writer.write([thing], "a `__dict__`", Change({"__dict__": names}, []))
        in_use = spent.arrays & writer.arrays()
        self.needed |= in_use
        return not in_use

    def _refusal(self, path: Path, old: _core.Entry, new: _core.Entry, change: Change) -> str:
        if (
            not objects.can_take(old, new)
            or not is_ordered(path)
            or _is_resized(old, new)
            or self._hides_its_place(new)
        ):
            why = NO_WAY
        elif change.cells is not None and new.bytes > self.most_bytes:
            why = NO_ROOM
        else:
            has_parts = change.items is not None or change.cells is not None or change.form
            is_unknown = self.is_late and (
                has_parts or change.deleted and new.kind in kinds.WITH_PARTS
            )
            return describe(path) + TOO_LATE if is_unknown else ""
        self.guard.warn(describe(path) + why)
        return describe(path) + why

    def _hides_its_place(self, entry: _core.Entry) -> bool:
        """Whether it is a library's iterator around compiled state, as `read_csv` can give."""
        if (
            entry.kind != kinds.PLAIN
            or not hasattr(entry.type, "__next__")
            or kinds.home_of(entry.type)
        ):
            return False
        seen, open_ends = set(), [entry]
        while open_ends:
            part = open_ends.pop()
            if part.kind == kinds.OPAQUE and not kinds.is_outside(part.type):
                if not constants.has_pickle(part.object):
                    return True
            elif part.kind == kinds.PLAIN and id(part.object) not in seen:
                seen.add(id(part.object))
                open_ends += filter(None, map(self.now.find, part.attributes()[1::2]))
        return False

    def _write_assigned(self, writer: Writer, path: Path, new: _core.Entry, change: Change) -> None:
        """One by one, so that a value that is lost can tell which was its variable."""
        how = "[" if new.kind == kinds.PLAIN and new.type is dict else "."
        for key, value in change.assigned.items():
            name = describe((*path, (how, key)))
            if self.is_late or name in self.unwritable:
                value = Lost(self.guard, name + (TOO_LATE if self.is_late else NO_WAY))
            writer.write(path, name, Change({key: value}, []))


def _is_resized(old: _core.Entry, new: _core.Entry) -> bool:
    forms = (entry.form for entry in (old, new) if entry.kind == kinds.ARRAY)
    return len({math.prod(shape) * dtype.itemsize for shape, dtype, *_ in forms}) > 1
