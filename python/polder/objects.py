"""What counts as the state of an object, and how it is put back. The binding's surveys ask here."""

from __future__ import annotations

import argparse
import array
import collections
import ctypes
import enum
import functools
import gc
import io
import itertools
import os
import pickle
import random
import sys
import types
from typing import Any, Optional

import numpy as np

from polder import _core

# As in binding/object_kinds.hpp.
VALUE, OPAQUE, PLAIN, ARRAY, ASKED, SAMPLED, FILE, ITERATOR, PICKLED, *_CODE, NAMES = range(13)
FUNCTION, CLASS, MODULE = _CODE
WITH_PARTS = PLAIN, ARRAY, ASKED, SAMPLED, PICKLED

# What `random.random()` and `np.random.random()` draw from.
HIDDEN_ROOTS = (getattr(random.random, "__self__"), getattr(np.random.random, "__self__"))

# Types of the standard library whose attributes the program names.
OPEN_TO_ANY_NAME = types.FunctionType, types.SimpleNamespace, argparse.Namespace

# Their objects stand for something outside the program's memory, such as a thread or a picture.
_OUTSIDE = set(
    """polder _thread threading queue _queue concurrent multiprocessing asyncio subprocess socket
    _socket logging mmap tempfile runpy importlib contextlib tqdm matplotlib h5py netCDF4 zarr
    ctypes numba mpi4py pybind11_builtins""".split()
)
_LIBRARIES = (os.path.dirname(os.__file__) + os.sep, "-packages" + os.sep)

_VALUES = (type(None), bool, int, float, complex, str, bytes, range, slice, type(...))
_GENERATORS = (np.random.Generator, np.random.RandomState, np.random.BitGenerator, random.Random)
_BOUND = (types.MethodType, types.BuiltinMethodType, functools.partial, staticmethod, classmethod)
_KINDS: list[tuple[Any, int]] = [
    ((np.generic, np.dtype, np.ufunc, enum.Enum, types.CodeType), VALUE),
    (random.SystemRandom, OPAQUE),
    (np.ndarray, ARRAY),
    (types.FunctionType, FUNCTION),
    (type, CLASS),
    (types.ModuleType, MODULE),
    ((*_GENERATORS, np.random.SeedSequence, *_BOUND), SAMPLED),
    ((set, frozenset, collections.deque, collections.OrderedDict), ASKED),
    ((list, tuple, dict, types.CellType), PLAIN),
    ((bytearray, array.array, io.StringIO, io.BytesIO), PICKLED),
    (io.IOBase, FILE),
]


def kind_of(cls: type) -> int:
    if cls in _VALUES:
        return VALUE
    if _is_outside(cls):
        return OPAQUE
    for classes, kind in _KINDS:
        if issubclass(cls, classes):
            return kind
    if hasattr(cls, "hexdigest") and not home_of(cls) or has_place_in_fortran(cls):
        return ASKED
    if _is_iterator(cls):
        return ITERATOR
    if hasattr(cls, "__setitem__") and not home_of(cls):  # such as a DataFrame
        return PICKLED
    return ASKED if slots_of(cls) else PLAIN if cls.__dictoffset__ else OPAQUE


def home_of(cls: type) -> Optional[dict[str, Any]]:
    """The names of the module that defines it, if that is the program's own."""
    names = getattr(sys.modules.get(cls.__module__), "__dict__", None)
    return names if names and is_programs(names) and not _is_outside(cls) else None


def is_programs(names: dict[str, Any]) -> bool:
    """Of a module's names: whether it is the main one, or lies outside the installed libraries."""
    package = str(names.get("__name__")).partition(".")[0]
    file = names.get("__file__")
    return package == "__main__" or (
        package not in _OUTSIDE and bool(file) and not any(part in str(file) for part in _LIBRARIES)
    )


def programs_modules() -> dict[str, dict[str, Any]]:
    """The names of each of the program's own that has been imported."""
    return _programs_modules_among(len(sys.modules))


@functools.lru_cache(maxsize=1)
def _programs_modules_among(_count: int) -> dict[str, dict[str, Any]]:
    modules = [each for each in [*sys.modules.values()] if issubclass(type(each), types.ModuleType)]
    found = (object.__getattribute__(each, "__dict__") for each in modules)  # wakes no lazy one
    return {names["__name__"]: names for names in found if is_programs(names)}


def unsaved_in(cls: type) -> Optional[frozenset[str]]:
    """The attributes that it and its bases name in `__unsaved__`, as in `__slots__`."""
    names: set[str] = set()
    for base in cls.__mro__:
        listed = vars(base).get("__unsaved__", ())
        for name in [listed] if isinstance(listed, str) else listed:
            names.add(f"_{base.__name__.lstrip('_')}{name}" if name.startswith("__") else name)
    return frozenset(names) or None


def has_place_in_fortran(cls: type) -> bool:
    """As SciPy's vode, zvode and lsoda have. They go on from there if they are `initialized`."""
    return str(cls.__module__).startswith("scipy.") and hasattr(cls, "active_global_handle")


def has_variables(names: dict[str, Any]) -> bool:
    """Whether those of its running functions count, and its own while one of them runs."""
    return is_programs(names) or str(names.get("__name__")).partition(".")[0] not in _OUTSIDE


def is_outside(thing: object) -> bool:
    return _is_outside(type(thing))


def _is_iterator(cls: type) -> bool:
    """Written in C, so that its place is out of reach."""
    return isinstance(getattr(cls, "__next__", None), types.WrapperDescriptorType)


def _is_outside(cls: type) -> bool:
    return str(cls.__module__).partition(".")[0] in _OUTSIDE or cls.__name__.startswith("polder ")


@functools.cache
def slots_of(cls: Any) -> list[str]:
    members = (item for base in cls.__mro__ if home_of(base) for item in vars(base).items())
    slots = (name for name, member in members if isinstance(member, types.MemberDescriptorType))
    return [name for name in slots if name not in (unsaved_in(cls) or ())]


def parts_of(thing: Any) -> tuple[Any, ...]:
    """For the kinds that are asked. Bytes stand for what has no object of its own."""
    if kind_of(type(thing)) == PICKLED:
        return _taken_apart(thing)
    if isinstance(thing, _BOUND):
        names = "__self__", "__func__", "func", "args", "keywords"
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
    if isinstance(thing, io.IOBase):
        return _place_in(thing)
    if isinstance(thing, dict):
        return tuple(part for pair in thing.items() for part in pair)
    if isinstance(thing, (set, frozenset, collections.deque, np.ndarray)):
        return tuple(thing.flat if isinstance(thing, np.ndarray) else thing)
    if slots_of(thing.__class__):
        return tuple(getattr(thing, name, NotImplemented) for name in slots_of(thing.__class__))
    if has_place_in_fortran(type(thing)):
        return (thing.rwork.tobytes(),)
    return (thing.digest(32) if thing.name.startswith("shake") else thing.digest(),)


def _place_in(file: io.IOBase) -> tuple[Any, ...]:
    """A file that is written has the rules of files. A text file cannot tell after `next`."""
    try:
        return () if file.closed or file.writable() else (b"%d" % file.tell(),)
    except (OSError, ValueError):
        return (None,)


def put_parts(thing: Any, parts: list[Any]) -> None:
    """Of any kind that has items."""
    if kind_of(type(thing)) == PICKLED:
        _put_together(thing, parts)
    elif isinstance(thing, list):
        list.__setitem__(thing, slice(None), parts)
    elif isinstance(thing, dict):
        base: Any = collections.OrderedDict if isinstance(thing, collections.OrderedDict) else dict
        base.clear(thing)
        for key, value in zip(parts[::2], parts[1::2]):
            base.__setitem__(thing, key, value)
    elif isinstance(thing, (set, collections.deque)):
        thing.clear()
        thing.update(parts) if isinstance(thing, set) else thing.extend(parts)
    elif isinstance(thing, types.CellType):
        thing.cell_contents = parts[0] if parts else None
    elif isinstance(thing, np.ndarray):
        for place, part in zip(np.ndindex(thing.shape), parts):
            thing[place] = part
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
    elif isinstance(thing, io.IOBase):
        thing.seek(int(parts[0])) if parts else thing.close()
    else:
        for name, part in zip(slots_of(thing.__class__), parts):
            if part is not NotImplemented:
                object.__setattr__(thing, name, part)


def put_names(thing: Any, assigned: dict[Any, Any], deleted: list[Any]) -> None:
    """The attributes of an object, the variables of a frame, or the items of a dict."""
    if isinstance(thing, type):
        for name, value in assigned.items():
            setattr(thing, name, value)
        for name in deleted:
            delattr(thing, name)
        return
    is_frame = isinstance(thing, types.FrameType)
    names = thing.f_locals if is_frame else thing if type(thing) is dict else vars(thing)
    for name in deleted:
        names.pop(name, None)
    for name, value in assigned.items():
        if is_frame and name.startswith("self."):  # see wrappers_variables()
            vars(names["self"])[name.removeprefix("self.")] = value
        else:
            names[name] = value
    if is_frame and sys.version_info < (3, 13):
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(thing), 1)


def can_take(entry: _core.Entry) -> bool:
    """Whether put_parts() can give its object that state."""
    if entry.kind == FILE:
        return None not in entry.items()
    return entry.kind != ITERATOR and not (
        entry.kind == ASKED
        and hasattr(entry.object, "hexdigest")
        and not home_of(type(entry.object))
    )


def has_place(entry: _core.Entry) -> bool:
    """Whether it is an iterator, a hash or a file that is read, of which a new one starts over."""
    return not can_take(entry) or entry.kind == FILE and bool(entry.items())


def put_form(any_array: Any, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
    """In place, and past the setters of a subclass, whose attributes have their own changes."""
    for name, value in ("dtype", dtype), ("shape", shape):
        if getattr(cells_of(any_array), name) != value:
            getattr(np.ndarray, name).__set__(any_array, value)


def wraps_loop(thing: object) -> bool:
    """Whether it is an iterator that is asking a loop for its superstep, or holds one that is."""
    if isinstance(thing, types.GeneratorType):
        return thing.gi_running
    if isinstance(thing, _core.Loop) or not _is_iterator(type(thing)):
        return isinstance(thing, _core.Loop)
    parts = (each if type(each) is tuple else [each] for each in gc.get_referents(thing))
    return any(map(wraps_loop, itertools.chain.from_iterable(parts)))


def wrappers_variables(frame: types.FrameType) -> dict[str, Any]:
    """A survey must not hold what wraps a loop, or `break` would not drop the loop's iterator. So
    an object that does is replaced by its attributes, under such names as "self.count"."""
    variables: dict[str, Any] = {}
    for name, value in frame.f_locals.items():
        members = vars(value) if name == "self" and hasattr(value, "__dict__") else {}
        if frame.f_code.co_name == "__next__" and any(map(wraps_loop, members.values())):
            variables |= {sys.intern(f"self.{key}"): members[key] for key in members}
        else:
            variables[name] = value
    return {name: value for name, value in variables.items() if not wraps_loop(value)}


def cells_of(any_array: Any) -> np.ndarray[Any, Any]:
    return np.ndarray.view(any_array, np.ndarray)


def place_of(generator: types.GeneratorType[Any, Any, Any]) -> int:
    return generator.gi_frame.f_lasti + 2 if generator.gi_frame else 0


def _taken_apart(whole: object) -> tuple[Any, ...]:
    """Its pickle, and then the arrays within it, which other variables may share."""
    file, arrays = io.BytesIO(), []

    class Pickler(pickle.Pickler):
        def persistent_id(self, part: object) -> Optional[int]:
            if not isinstance(part, np.ndarray):
                return None
            arrays.append(part)
            return len(arrays)

    try:
        Pickler(file, 5).dump(whole)
    except Exception:  # so it is opaque
        return ()
    return file.getvalue(), *arrays


def _put_together(whole: Any, parts: list[Any]) -> None:
    class Unpickler(pickle.Unpickler):
        persistent_load = parts.__getitem__  # type: ignore[assignment]

    copy = Unpickler(io.BytesIO(parts[0])).load()
    if isinstance(whole, (bytearray, array.array)):
        whole[:] = copy
    elif isinstance(whole, io.IOBase):
        getattr(whole, "__setstate__")(copy.__getstate__())
    else:
        slots = [name for base in type(whole).__mro__ for name in vars(base).get("__slots__", ())]
        for name in [*slots, "__dict__"]:
            if name != "__weakref__" and hasattr(copy, name):
                object.__setattr__(whole, name, getattr(copy, name))
