"""The pickler of a loop's changes.

Each persistent id is a pickle too. Saves name the functions that make new objects, in makers.py and
elsewhere, so those keep their names and arguments.
"""

from __future__ import annotations

import copyreg
import ctypes
import importlib
import io
import operator
import pickle
import types
import weakref
from typing import TYPE_CHECKING, Any, Optional

import numpy as np

from polder import _core, buffers, constants, containers, files, kinds, makers, objects, structs
from polder.changes import Change, change_between
from polder.doubles import Doubles
from polder.early_parts import Call, EarlyParts
from polder.lost import NO_WAY, Lost
from polder.paths import Path, Paths, is_ordered, pairs_in
from polder.putting import put_early

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard

NO_ROOM = ", which is large, and so many loops have ended that saves have no room for it"
NO_PLACE = ", whose place cannot be restored"
_ATOMS = {int, float, str, bytes, bool}
_CONTAINERS = {list, dict, set, frozenset}
_CODE = type, types.FunctionType


class Writer(pickle.Pickler):
    """An object that was there before is written as its path. A new one is made, and then gets the
    state that the survey saw. Unless the file `is_flat`, it is also made with its attributes, for
    the sake of classes that use their parts as they are loaded."""

    def __init__(
        self,
        file: io.BytesIO,
        paths: Paths,
        now: _core.Survey,
        guard: LoopGuard,
        most_bytes: int,
        is_flat: bool,
    ):
        super().__init__(file, 5)
        self._paths, self._now, self._guard, self.most_bytes = paths, now, guard, most_bytes
        self._is_flat = is_flat
        self._constants = constants.Constants()
        # By its own id and that of its `__dict__`, for which it takes no other.
        self._namespaces = {
            id(each): pair[0]
            for pair in now.shared_names()
            for each in pair
            if type(pair[0]) in (types.SimpleNamespace,)
        }
        self._ids: dict[int, tuple[Optional[bytes], object]] = {}
        self._new: list[tuple[_core.Entry, bool]] = []  # and whether it is lost
        self.imported: Optional[Paths] = None  # within the modules that the loop has imported
        self.name = ""  # of the variable that is being written
        self._early = EarlyParts(now)
        self._doubles = Doubles(now)
        self._lost: Optional[Lost] = None  # for a part of it that cannot be made again

    def write(self, where: Path | list[Any], name: str, change: object) -> None:
        self.name, self._lost = name, Lost(self._guard, name + NO_WAY)
        self.dump((where, change))
        while self._new:
            entry, is_lost = self._new.pop()
            self.dump(([entry.object], self._state_of(entry, is_lost)))
        self.name = ""

    def _state_of(self, entry: _core.Entry, is_lost: bool = False) -> Change:
        names = pairs_in(entry.attributes())
        if is_lost and self._now.find(entry.type):
            names["__class__"] = entry.type
        has_items = is_lost or entry.kind != kinds.ARRAY or entry.form[1].kind in "OT"
        has_items &= entry.kind != kinds.PLAIN or kinds.compiled_base(entry.type) is not object
        return Change(names, [], self._items_of(entry) if has_items else None, None, entry.form)

    def _whole(self, value: Any) -> Any:
        return self._early.whole(value, self._filling)

    def _filling(self, entry: _core.Entry) -> Optional[Call]:
        """None if it is whole as it loads, or never will be."""
        thing, old = entry.object, self._paths.survey.find(entry.object)
        if entry.type in (tuple, Lost) or entry.bytes > self.most_bytes:
            return None
        if not old:
            is_bare = (
                entry.kind != kinds.PLAIN or entry.items() or kinds.is_made_from_survey(entry.type)
            )
            is_made = is_bare and self._stands_as(thing) in ("", "empty", "vars")
            return Call(put_early, (thing, self._state_of(entry), True)) if is_made else None
        if entry.is_like(old) or old.kind != entry.kind or issubclass(entry.type, kinds.WEAK):
            return None
        is_known = objects.can_take(old, entry) and self._stands_as(thing) == "path"
        return Call(put_early, (thing, change_between(old, entry), False)) if is_known else None

    def has_written(self, thing: object) -> bool:
        return id(thing) in self._ids

    def arrays(self) -> set[int]:
        """The ids of those whose cells anything that has been written leads to."""
        return {id(buffers.owner_of(thing)) for _, thing in self._ids.values()}

    def _items_of(self, entry: _core.Entry) -> list[Any]:
        """Those of an iterator serve only as ways to other objects."""
        if entry.kind != kinds.ITERATOR:
            return entry.items()
        followed = set(entry.followed_items())
        return [each if at in followed else None for at, each in enumerate(entry.items())]

    def persistent_id(self, thing: Any) -> Optional[bytes]:
        if type(thing) in _ATOMS and thing == thing:  # a NaN is found only by its identity
            return None
        if type(thing) is Call:
            return None
        if id(thing) not in self._ids:
            stand_in = self._stand_in(thing)
            name = pickle.dumps((*stand_in, len(self._ids))) if stand_in else None
            self._ids[id(thing)] = name, thing
        return self._ids[id(thing)][0]

    def _stand_in(self, thing: Any) -> Optional[tuple[str, Any]]:
        entry, path = self._now.find(thing), self._paths.to(thing)
        cls = entry.type if entry else type(thing)
        if path and is_ordered(path):
            return "path", path
        if self.imported and (path := self.imported.to(thing)) and is_ordered(path):
            return "imported", path
        if cls in (_core.Worker, Lost):
            return ("lost", thing._what) if cls is Lost else ("worker", None)
        if cls in weakref.ProxyTypes:  # which passes every question on
            return None
        if (
            isinstance(thing, _CODE)
            and thing.__module__ != "__main__"
            and constants.has_name(thing)
        ):
            return None
        constant = self._constant(thing, entry)
        why = "" if constant else self._why_lost(thing, cls, entry)
        if entry and cls is not tuple and (why or entry.kind in kinds.WITH_PARTS):
            self._new.append((entry, bool(why)))
        if why:
            return "lost key" if cls.__hash__ is object.__hash__ else "lost", self.name + why
        if constant:
            return "constant", (constant, self.name + NO_WAY)
        if namespace := self._namespaces.get(id(thing)):
            return (
                ("empty", (cls,)) if namespace is thing else ("vars", self.persistent_id(namespace))
            )
        return ("empty", (cls,)) if entry and cls in _CONTAINERS else None

    def _constant(self, thing: Any, entry: Optional[_core.Entry]) -> Optional[constants.Constant]:
        if isinstance(thing, _CODE):
            constant = self._constants.of(thing)
            # One that the survey would have found by that name is the loop's own.
            is_new = (
                constant and constant.module == "__main__" and not constant.name.startswith("_")
            )
            return None if is_new else constant
        may_be = (
            entry
            and not isinstance(thing, (tuple, np.ndarray, types.ModuleType))
            and not objects.has_place(entry)
        )
        return self._constants.of(thing) if may_be or type(thing) is float else None

    def _why_lost(self, thing: Any, cls: type, entry: Optional[_core.Entry]) -> str:
        if entry and entry.bytes > self.most_bytes:
            return NO_ROOM
        if self._can_be_made(thing, cls, entry):
            return ""
        return NO_PLACE if entry and objects.has_place(entry) else NO_WAY

    def _can_be_made(self, thing: Any, cls: Any, entry: Optional[_core.Entry]) -> bool:
        if issubclass(cls, (*_CODE, types.CellType)):
            return _is_array_type(thing) and self._is_kept(thing._type_)
        if entry and cls in _CONTAINERS:
            return not self._has_lost_key(entry)
        needs_class = (
            kinds.home_of(cls)
            or kinds.is_made_from_survey(cls)
            or kinds.compiled_base(cls) is tuple
        )
        if needs_class and not self._is_kept(cls):
            return False
        if entry and (structs.is_struct(cls) or cls is memoryview):
            if (owner := buffers.owner_of(thing)) is not thing:
                return self._is_kept(owner)
            return cls is not memoryview and thing._b_needsfree_ and not any(entry.item(1))
        if (
            kinds.is_outside(cls)
            or entry
            and entry.kind == kinds.ARRAY
            and kinds.is_outside(type(thing))
        ):
            return cls.__module__ in ("polder.scope", "polder.handles", "polder.changes")
        if isinstance(thing, np.ndarray):
            if entry and (owner := buffers.owner_of(thing)) is not thing:
                return self._is_kept(owner)
            return bool(entry and entry.bytes) or not kinds.is_outside(type(thing.base))
        if (
            kinds.has_place_in_fortran(cls)
            or entry
            and (entry.kind == kinds.ITERATOR or self._has_lost_key(entry))
        ):
            return False
        if entry and entry.kind == kinds.FILE:
            return any(entry.items()[1:])
        if entry and (
            kinds.is_made_from_survey(cls)
            or kinds.compiled_base(cls) is tuple
            or issubclass(cls, (weakref.ref, *kinds.VIEWS_OF_DICTS))
        ):
            return True
        return issubclass(cls, types.ModuleType) or constants.has_pickle(thing)

    def _has_lost_key(self, entry: _core.Entry) -> bool:
        """A look-up would miss it without a use."""
        if not issubclass(entry.type, (dict, set, frozenset)):
            return False
        stride = 2 if issubclass(entry.type, dict) else 1
        keys = (entry.item(at) for at in entry.followed_items() if at % stride == 0)
        return any(self._stands_as(key) == "lost" for key in keys)

    def _stands_as(self, thing: object) -> str:
        name = self.persistent_id(thing)
        return str(pickle.loads(name)[0]) if name else ""

    def _is_kept(self, thing: object) -> bool:
        return not self._stands_as(thing).startswith("lost")

    def reducer_override(self, thing: Any) -> Any:
        """Many have a pickle that does not load. That must not fail a program that drops them."""
        if type(thing) is Call:
            return thing.reduced
        entry = self._now.find(thing)
        if type(thing) in weakref.ProxyTypes:
            return makers.proxy, tuple(entry.items()) if entry else objects.parts_of(thing)
        if isinstance(thing, types.ModuleType):
            return importlib.import_module, (thing.__name__,)
        if issubclass(type(thing), _CODE):
            return (
                (operator.mul, (thing._type_, thing._length_))
                if _is_array_type(thing)
                else NotImplemented
            )
        if not entry or not (recipe := self._recipe(thing, entry)):
            return self._reduce_object(thing)
        made = makers.made_or_lost, (self._lost, *recipe)
        if recipe[0] is makers.blank:
            state = {} if self._is_flat else pairs_in(entry.attributes())
            if unsaved := kinds.unsaved_in(entry.type):
                state |= {
                    key: it for key, it in kinds.attributes_of(thing).items() if key in unsaved
                }
            return *made, state, None, None, makers.give_attributes
        if recipe[0] is buffers.laid_out and recipe[-1] is None and not self._is_flat:
            return *made, entry.items(), None, None, makers.give_items
        return made

    def _recipe(self, thing: Any, entry: _core.Entry) -> Optional[tuple[Any, ...]]:
        """A function that makes it, and the arguments. None if its own pickle does that."""
        cls = entry.type
        if entry.kind == kinds.FILE:
            return files.opened, *entry.items()
        if (
            entry.kind == kinds.ARRAY
            or issubclass(cls, (np.void, memoryview))
            or structs.is_struct(cls)
        ):
            return _recipe_of_cells(thing, entry)
        if issubclass(cls, (np.random.Generator, np.random.RandomState)):
            return cls, entry.item(0)
        if cls in kinds.WEAK_CONTAINERS:
            return (cls,)
        if issubclass(cls, weakref.ref):
            target, callback = entry.items()
            return makers.weak_reference, cls, (target, _owner_of_callback(callback))
        if issubclass(cls, kinds.VIEWS_OF_DICTS):
            return makers.view_of_dict, cls.__name__, *entry.items()
        if issubclass(cls, types.MethodType) and self._is_kept(thing.__func__):
            return makers.method, thing.__func__, thing.__self__
        if entry.kind == kinds.PICKLED and entry.items():
            return containers.made_of, tuple(entry.items())
        if kinds.compiled_base(cls) is tuple:
            return makers.blank, cls, tuple(entry.items())
        return (
            (makers.blank, cls)
            if kinds.is_made_from_survey(cls) and entry.kind != kinds.OPAQUE
            else None
        )

    def _reduce_object(self, thing: Any) -> Any:
        if type(thing) in copyreg.dispatch_table or isinstance(
            thing, (tuple, np.ndarray, np.generic, np.dtype)
        ):
            return NotImplemented
        reduced: Any = self._doubles.reduce(thing)
        if isinstance(reduced, str):
            return NotImplemented
        make, arguments, state = (*reduced, None)[:3]
        if hasattr(type(thing), "__setstate__") or not self._now.find(thing) or reduced[5:]:
            state = self._whole(state)
        if any(part is not None for part in reduced[3:]):
            is_checked = getattr(make, "__name__", "") == "__newobj_ex__"  # by pickle itself
            return (
                make,
                arguments if is_checked else (*map(self._whole, arguments),),
                state,
                *reduced[3:],
            )
        made = makers.made_or_lost, (self._lost, make, *map(self._whole, arguments))
        return *made, state, None, None, makers.set_state


def _is_array_type(cls: Any) -> bool:
    """As `ctypes.c_double * 4` gives."""
    return isinstance(cls, type) and cls.__base__ is ctypes.Array and "_Array_" in cls.__name__


def _owner_of_callback(callback: Any) -> Any:
    """Each weak container makes its own, which has no pickle."""
    is_containers = isinstance(callback, types.FunctionType) and callback.__module__ in (
        "weakref",
        "_weakrefset",
    )
    return callback.__defaults__[0]() if is_containers else callback


def _recipe_of_cells(thing: Any, entry: _core.Entry) -> Optional[tuple[Any, ...]]:
    cls, owner = entry.type, buffers.owner_of(thing)
    offset = 0 if owner is thing else buffers.address_of(thing) - buffers.address_of(owner)
    if structs.is_struct(cls):
        return (makers.blank, cls) if owner is thing else (buffers.struct_in, cls, owner, offset)
    if issubclass(cls, np.void):
        return None if owner is thing else (makers.record_of, thing.dtype, owner, offset)
    if cls is memoryview:
        where = thing.shape, np.asarray(thing).dtype, owner, offset, thing.strides
        return buffers.memoryview_of, thing.format, *where, thing.readonly
    shape, dtype, strides, _ = entry.form
    if owner is not thing:
        return buffers.view_of, cls, shape, dtype, owner, offset, strides
    cells = buffers.content_of(entry)
    if not thing.flags.owndata:
        strides = np.empty_like(cells).strides
    return buffers.laid_out, cls, shape, dtype, strides, None if dtype.kind in "OT" else cells
