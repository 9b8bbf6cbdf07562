"""Puts a loop's changes into bytes.

They are pickles of (where, change), one after another. `where` is a path, or a list of one new
object. A text in place of the change says why there is none. Each persistent id is a pickle too.
If the loop has imported modules of the program, the first is (None, what imports.py keeps of them).
"""

from __future__ import annotations

import copyreg
import functools
import importlib
import io
import math
import pickle
import sys
import types
from typing import TYPE_CHECKING, Any, Optional

import numpy as np

from polder import _core, imports, objects
from polder.changes import Change, Lost, change_between, differences
from polder.paths import Path, Paths, describe, is_ordered, pairs_in
from polder.scratch import LARGE_BYTES, Spent, owner_of

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard

NO_WAY = ", which cannot be restored"
_TOO_LATE = ", whose value at the start of that superstep is not known"
_NO_ROOM = ", which is large, and so many loops have ended that saves have no room for it"
_NO_PLACE = ", whose place cannot be restored"
_SPENT = ", which was not saved, as its function does not name it after that loop"
_ATOMS = {int, float, str, bytes, bool}
_CONTAINERS = {list, dict, set}
_SURE_TO_LOAD: Any = np.ndarray, np.generic, np.dtype, type, types.FunctionType


def encode(
    before: _core.Survey,
    now: _core.Survey,
    guard: LoopGuard,
    is_late: bool,
    is_over: bool,
    is_short_of_room: bool,
    unwritable: tuple[str, ...] = (),
    needed: frozenset[int] = frozenset(),
) -> bytes:
    """`is_late`: the program had gone on by `now`, so the values that count are not known.
    `is_over`: the loop has ended, and none of its supersteps runs again.
    An earlier try has failed on the `unwritable` variables, or found `needed` arrays in use."""
    paths, file = Paths(before), io.BytesIO()
    writer = _Writer(file, paths, now, guard, LARGE_BYTES if is_short_of_room else sys.maxsize)
    again = functools.partial(encode, before, now, guard, is_late, is_over, is_short_of_room)
    if modules := imports.between(before, now):
        imported = imports.Imported(modules, now, before)
        writer.dump((None, f"the module {modules[0]}{_TOO_LATE}" if is_late else imported.state()))
        writer.imported = imported.paths
        needed |= {id(each) for each in imported.things()}
    spent = guard.scratch.spent(before, now, needed) if guard.scratch and is_over else Spent()
    stale = [each for each in before.doubtful() if not isinstance(each, np.ndarray)]
    for doubtful in filter(None, map(paths.to, now.doubtful() + stale)):
        writer.dump((doubtful, describe(doubtful) + _TOO_LATE))
    for path, old, new in differences(paths, now):
        if id(new.object) in spent.arrays:
            continue
        change, refusal = change_between(old, new), ""
        if new is spent.frame:
            change.assigned.update({key: Lost(guard, f"`{key}`{_SPENT}") for key in spent.names})
        if objects.has_place_in_fortran(type(new.object)):
            change = change._replace(items=None)
            if new.object.initialized is not False:
                change.assigned["initialized"] = Lost(guard, describe(path[:-1]) + _NO_PLACE)
        if not objects.can_take(new) or not is_ordered(path) or _is_resized(old, new):
            guard.warn(refusal := describe(path) + NO_WAY)
        elif change.cells is not None and new.bytes > writer.most_bytes:
            guard.warn(refusal := describe(path) + _NO_ROOM)
        elif is_late and (change.items is not None or change.cells is not None or change.form):
            refusal = describe(path) + _TOO_LATE
        try:
            writer.write(path, describe(path), refusal or change._replace(assigned={}))
            # One by one, so that a value that is lost can tell which was its variable.
            for key, value in change.assigned.items():
                name = describe(
                    (
                        *path,
                        (
                            "[" if new.kind == objects.PLAIN and type(new.object) is dict else ".",
                            key,
                        ),
                    )
                )
                if name in unwritable:
                    value = Lost(guard, name + NO_WAY)
                writer.write(
                    path,
                    name,
                    Change({key: Lost(guard, name + _TOO_LATE) if is_late else value}, []),
                )
        except Exception as error:  # of some class's own pickling, which has spoilt the file
            guard.warn(refusal := f"{writer.name}{NO_WAY} ({error})")
            if writer.name in unwritable:
                return pickle.dumps(([None], refusal))
            return again((*unwritable, writer.name), needed)
    if in_use := spent.arrays & writer.arrays():
        return again(unwritable, needed | in_use)
    return file.getvalue()


def _is_resized(old: _core.Entry, new: _core.Entry) -> bool:
    forms = (entry.form for entry in (old, new) if entry.form)
    return len({math.prod(shape) * dtype.itemsize for shape, dtype in forms}) > 1


class _Writer(pickle.Pickler):
    """An object that was there before is written as its path. A new one is written as it is now,
    and then gets the state that the survey saw."""

    def __init__(
        self, file: io.BytesIO, paths: Paths, now: _core.Survey, guard: LoopGuard, most_bytes: int
    ):
        super().__init__(file, 5)
        self._paths, self._now, self._guard, self.most_bytes = paths, now, guard, most_bytes
        self._ids: dict[int, tuple[Optional[bytes], object]] = {}
        self._new: list[_core.Entry] = []
        self.imported: Optional[Paths] = None  # within the modules that the loop has imported
        self.name = ""  # of the variable that is being written
        self._lost: Optional[Lost] = None  # for a part of it that cannot be made again

    def write(self, path: Path, name: str, change: object) -> None:
        self.name, self._lost = name, Lost(self._guard, name + NO_WAY)
        self.dump((path, change))
        while self._new:
            entry = self._new.pop()
            has_items = entry.kind != objects.ARRAY or entry.object.dtype == object
            items = entry.items() if has_items else None
            self.dump(
                ([entry.object], Change(pairs_in(entry.attributes()), [], items, None, entry.form))
            )

    def arrays(self) -> set[int]:
        """The ids of those whose cells anything that has been written leads to."""
        return {id(owner_of(thing)) for _, thing in self._ids.values()}

    def persistent_id(self, thing: Any) -> Optional[bytes]:
        if type(thing) in _ATOMS:
            return None
        if id(thing) not in self._ids:
            stand_in = self._stand_in(thing)
            self._ids[id(thing)] = pickle.dumps(stand_in) if stand_in else None, thing
        return self._ids[id(thing)][0]

    def _stand_in(self, thing: Any) -> Optional[tuple[str, Any]]:
        entry, path = self._now.find(thing), self._paths.to(thing)
        if path and is_ordered(path):
            return "path", path
        if self.imported and (path := self.imported.to(thing)) and is_ordered(path):
            return "imported", path
        if isinstance(thing, (_core.Worker, Lost)):
            return ("lost", thing._what) if isinstance(thing, Lost) else ("worker", None)
        if entry and entry.bytes > self.most_bytes:
            return "lost", self.name + _NO_ROOM
        if entry and entry.kind == objects.ITERATOR or not self._has_pickle(thing):
            return "lost", self.name + (_NO_PLACE if entry and objects.has_place(entry) else NO_WAY)
        if entry and entry.kind in objects.WITH_PARTS and not isinstance(thing, (tuple, frozenset)):
            self._new.append(entry)
            if type(thing) in _CONTAINERS:
                return "empty", (type(thing), len(self._ids))
        return None

    def _has_pickle(self, thing: Any) -> bool:
        if isinstance(thing, (type, types.FunctionType)):
            home = sys.modules.get(thing.__module__) if thing.__module__ != "__main__" else None
            return getattr(home, thing.__qualname__, None) is thing
        if objects.is_outside(thing):
            return type(thing).__module__ in ("polder.scope", "polder.handles", "polder.changes")
        if objects.has_place_in_fortran(type(thing)):
            return False
        if isinstance(thing, np.ndarray):
            if isinstance(thing.base, np.ndarray) and self._now.find(thing):
                return thing.base.flags.forc and self._is_kept(thing.base)
            return not objects.is_outside(thing.base)
        if not isinstance(thing, (types.ModuleType, np.ufunc, pickle.PickleBuffer)):
            try:
                thing.__reduce_ex__(5)
            except Exception:
                return False
        return not objects.home_of(type(thing)) or self._is_kept(type(thing))

    def _is_kept(self, thing: object) -> bool:
        name = self.persistent_id(thing)
        return not name or pickle.loads(name)[0] != "lost"

    def reducer_override(self, thing: Any) -> Any:
        if isinstance(thing, types.ModuleType):
            return importlib.import_module, (thing.__name__,)
        if isinstance(thing, (np.random.Generator, np.random.RandomState)):
            return type(thing), objects.parts_of(thing)[:1]
        if isinstance(thing, np.void):
            return self._reduce_record(thing)
        if not isinstance(thing, _SURE_TO_LOAD):
            return self._reduce_object(thing)
        entry = self._now.find(thing)
        if not entry or entry.kind != objects.ARRAY or thing.dtype.hasobject:
            return NotImplemented
        if entry.content is not None:
            return _array_of, (type(thing), entry.content)
        if not isinstance(thing.base, np.ndarray):
            return NotImplemented
        offset = _offset_in(thing.base, thing)
        return _view_of, (type(thing), thing.shape, thing.dtype, thing.base, offset, thing.strides)

    def _reduce_object(self, thing: Any) -> Any:
        """Many have a pickle that does not load. That must not fail a program that drops them."""
        if type(thing) in copyreg.dispatch_table or isinstance(thing, tuple):
            return NotImplemented
        reduced: Any = thing.__reduce_ex__(5)
        if isinstance(reduced, str) or any(part is not None for part in reduced[3:]):
            return NotImplemented
        make, arguments, state = (*reduced, None)[:3]
        return _made_or_lost, (self._lost, make, *arguments), state, None, None, _set_state

    def _reduce_record(self, record: Any) -> Any:
        """Unlike any other scalar, it shares its cells with the array that it was taken from."""
        base = record.base
        while isinstance(base, np.ndarray) and isinstance(base.base, np.ndarray):
            base = base.base
        entry = self._now.find(base)
        if entry and entry.bytes and base.flags.owndata and base.flags.forc and self._is_kept(base):
            return _record_of, (record.dtype, base, _offset_in(base, record))
        return NotImplemented


def _made_or_lost(lost: Lost, make: Any, *arguments: Any) -> Any:
    try:
        return lost if Lost in map(type, (make, *arguments)) else make(*arguments)
    except Exception:
        return lost


def _set_state(thing: Any, state: Any) -> None:
    """As pickle does, but without a call of `__getattr__` on an object that is still empty."""
    if hasattr(type(thing), "__setstate__"):
        thing.__setstate__(state)
    elif type(thing) is not Lost:
        attributes, slots = state if isinstance(state, tuple) else (state, {})
        if attributes:
            vars(thing).update(attributes)
        for name, value in slots.items():
            setattr(thing, name, value)


def _offset_in(base: Any, view: Any) -> int:
    return int(view.__array_interface__["data"][0] - base.__array_interface__["data"][0])


def _record_of(dtype: Any, base: Any, offset: int) -> Any:
    return _view_of(np.ndarray, (), dtype, base, offset, ())[()]


def _array_of(cls: Any, cells: np.ndarray[Any, Any]) -> Any:
    owner = np.ndarray.__new__(cls, cells.shape, cells.dtype, order="F" if cells.flags.fnc else "C")
    np.copyto(objects.cells_of(owner), cells)
    return owner


def _view_of(cls: Any, shape: Any, dtype: Any, base: Any, offset: int, strides: Any) -> Any:
    return np.ndarray.__new__(cls, shape, dtype, base, offset, strides)
