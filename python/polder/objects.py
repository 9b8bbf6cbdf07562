"""Reads the items of an object, and puts them back. The binding's surveys ask here."""

from __future__ import annotations

import collections
import contextlib
import contextvars
import ctypes
import gc
import itertools
import mmap
import pickle
import random
import sys
import types
import weakref
from typing import Any

import numpy as np

from polder import _core, buffers, containers, files, kinds, structs
from polder.buffers import cells_of, has_cells_to_save, owner_of  # noqa: F401 (for the binding)
from polder.lost import Lost
from polder.statement import doing

_WITH_VISIBLE_PLACES = set(
    "builtins itertools collections _collections array _csv _struct numpy".split()
)


def parts_of(thing: Any) -> tuple[Any, ...]:
    """For the kinds that are asked. Bytes stand for what has no object of its own."""
    if type(thing) in weakref.ProxyTypes:  # which passes every question on
        with contextlib.suppress(ReferenceError):
            return (thing.__repr__.__self__,)
        return (None,)
    if isinstance(thing, Lost):
        return *thing._items, *(thing._names or {}).values()
    if isinstance(thing, collections.OrderedDict):
        return tuple(itertools.chain.from_iterable(collections.OrderedDict.items(thing)))
    if isinstance(thing, collections.deque):
        return tuple(collections.deque.__iter__(thing))
    if isinstance(thing, (np.ndarray, np.void, memoryview, mmap.mmap)):
        return buffers.parts_of(thing)
    if isinstance(thing, weakref.ref):
        return weakref.ref.__call__(thing), thing.__callback__
    if isinstance(thing, contextvars.ContextVar):
        return (thing.get(),) if thing in contextvars.copy_context() else ()
    if isinstance(thing, BaseException):
        return (thing.args,)
    if isinstance(thing, kinds.VIEWS_OF_DICTS):
        return tuple(gc.get_referents(thing))
    if isinstance(thing, kinds.BOUND):
        names = "__self__", "__func__", "func", "args", "keywords", "fget", "fset"
        return tuple(getattr(thing, name, None) for name in names)
    if isinstance(thing, np.random.Generator):
        return (thing.bit_generator,)
    if isinstance(thing, np.random.RandomState):
        state: Any = thing.get_state(legacy=False)
        return getattr(thing, "_bit_generator"), pickle.dumps((state["has_gauss"], state["gauss"]))
    if isinstance(thing, np.random.BitGenerator):
        return (pickle.dumps(thing.state),)
    if isinstance(thing, np.random.SeedSequence):  # spawn() counts its children
        return (pickle.dumps(thing.state),)
    if isinstance(thing, random.Random):  # the rest is an attribute
        return (pickle.dumps(thing.getstate()[:2]),)
    if structs.is_struct(type(thing)):
        return structs.parts_of(thing) if (owner := owner_of(thing)) is thing else (owner,)
    kind = kinds.kind_of(type(thing))
    if kind != kinds.ASKED:
        return files.parts_of(thing) if kind == kinds.FILE else containers.taken_apart(thing)
    if kinds.has_place_in_fortran(type(thing)):
        return (thing.rwork.tobytes() if hasattr(thing, "rwork") else b"",)
    return (thing.digest(32) if thing.name.startswith("shake") else thing.digest(),)


def put_parts(thing: Any, parts: list[Any]) -> None:
    """Of any kind whose items can change, but for sets and files."""
    if kinds.kind_of(type(thing)) == kinds.PICKLED:
        containers.put_together(thing, parts)
    elif isinstance(thing, list):
        list.__setitem__(thing, slice(None), parts)
    elif isinstance(thing, dict):
        base: Any = collections.OrderedDict if isinstance(thing, collections.OrderedDict) else dict
        base.clear(thing)
        for key, value in zip(parts[::2], parts[1::2]):
            base.__setitem__(thing, key, value)
    elif isinstance(thing, collections.deque):
        collections.deque.clear(thing)
        collections.deque.extend(thing, parts)
    elif isinstance(thing, types.CellType):
        setattr(thing, "cell_contents", *parts) if parts else delattr(thing, "cell_contents")
    elif isinstance(thing, (np.ndarray, np.void, mmap.mmap)):
        buffers.put_parts(thing, parts)
    elif isinstance(thing, BaseException):
        thing.args = parts[0] if parts else thing.args  # saves of 0.4.0 have none
    elif isinstance(thing, contextvars.ContextVar):
        thing.set(*parts)
    elif isinstance(thing, np.random.RandomState):
        state: Any = thing.get_state(legacy=False)
        state["has_gauss"], state["gauss"] = pickle.loads(parts[1])
        thing.set_state(state)
    elif isinstance(thing, np.random.BitGenerator):
        thing.state = pickle.loads(parts[0])
    elif isinstance(thing, np.random.SeedSequence):
        np.random.SeedSequence.__init__(thing, **pickle.loads(parts[0]))
    elif isinstance(thing, random.Random):
        thing.setstate((*pickle.loads(parts[0]), getattr(thing, "gauss_next")))
    elif structs.is_struct(type(thing)):
        structs.put_parts(thing, parts)


def put_names(thing: Any, assigned: dict[Any, Any], deleted: list[Any]) -> None:
    """The attributes of an object, the variables of a frame, or the items of a dict."""
    if isinstance(thing, type):
        for name, value in assigned.items():
            setattr(thing, name, value)
        for name in deleted:
            delattr(thing, name)
    elif isinstance(thing, types.FrameType):
        _put_variables(thing, assigned, deleted)
    elif type(thing) is dict:
        for name in deleted:
            thing.pop(name, None)
        thing.update(assigned)
    else:
        kinds.put_attributes(thing, assigned, deleted)


def _put_variables(frame: types.FrameType, assigned: dict[str, Any], deleted: list[str]) -> None:
    names = frame.f_locals
    for name in deleted:
        names.pop(name, None)
    for name, value in assigned.items():
        if name.startswith("self."):  # see wrappers_variables()
            vars(names["self"])[name.removeprefix("self.")] = value
        else:
            names[name] = value
    if sys.version_info < (3, 13):
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 1)
        del names
        _core.variables_of(frame)  # which empties the frame's copy
    elif sys.version_info >= (3, 14) and doing(frame) == "FOR_ITER":
        _core.drop_overwritten(frame)


def can_take(old: _core.Entry, new: _core.Entry) -> bool:
    """Whether put_parts() can bring an object from the one state to the other."""
    if new.kind == kinds.FILE:
        return None not in new.items()
    if new.kind == kinds.PICKLED:
        return (
            old.has_items_of(new) or bool(new.items()) and containers.can_be_put_together(new.type)
        )
    if structs.is_struct(new.type):
        return old.items()[1:] == new.items()[1:]
    if new.type is contextvars.ContextVar:
        return bool(new.items())
    return new.kind != kinds.ITERATOR and not (new.kind == kinds.ASKED and kinds.is_hash(new.type))


def moves_unseen(iterator: Any) -> bool:
    """Whether a compiled one may advance with no change in its bytes, or in what it refers to."""
    if type(iterator).__name__ == "callable_iterator":  # as `re.finditer` gives
        owners = (
            each.__self__
            for each in gc.get_referents(iterator)
            if isinstance(each, types.BuiltinMethodType)
        )
        return any(kinds.kind_of(type(each)) == kinds.OPAQUE for each in owners)
    is_idle_cursor = getattr(iterator, "description", "") is None
    return not is_idle_cursor and type(iterator).__module__ not in _WITH_VISIBLE_PLACES


def has_place(entry: _core.Entry) -> bool:
    """Whether it is an iterator, a hash or a file that is read, of which a new one starts over."""
    return not can_take(entry, entry) or entry.kind == kinds.FILE and bool(entry.items())


def wraps_loop(thing: object) -> bool:
    """Whether it is an iterator that is asking a loop for its superstep, or holds one that is."""
    if isinstance(thing, types.GeneratorType):
        return thing.gi_running
    if isinstance(thing, _core.Loop) or not kinds.is_compiled_iterator(type(thing)):
        return isinstance(thing, _core.Loop)
    parts = (each if type(each) is tuple else [each] for each in gc.get_referents(thing))
    return any(map(wraps_loop, itertools.chain.from_iterable(parts)))


def wrappers_variables(frame: types.FrameType) -> dict[str, Any]:
    """A survey must not hold what wraps a loop, or `break` would not drop the loop's iterator. So
    an object that does is replaced by its attributes, under such names as "self.count"."""
    variables: dict[str, Any] = {}
    for name, value in _core.variables_of(frame).items():
        members = vars(value) if name == "self" and hasattr(value, "__dict__") else {}
        if frame.f_code.co_name == "__next__" and any(map(wraps_loop, members.values())):
            variables |= {sys.intern(f"self.{key}"): members[key] for key in members}
        else:
            variables[name] = value
    return {name: value for name, value in variables.items() if not wraps_loop(value)}


def place_of(iterator: Any) -> int:
    """What its own bytes do not show."""
    if isinstance(iterator, types.GeneratorType):
        return iterator.gi_frame.f_lasti + 2 if iterator.gi_frame else 0
    try:
        return iterator.iterindex + 1 if isinstance(iterator, np.nditer) else 0
    except ValueError:  # it has ended
        return 0
