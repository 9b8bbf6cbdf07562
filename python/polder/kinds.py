"""What counts as the state of each class's objects. The binding's surveys ask here."""

from __future__ import annotations

import argparse
import array
import collections
import contextlib
import contextvars
import functools
import io
import mmap
import os
import random
import sys
import types
import weakref
from typing import Any, Iterable, Optional

import numpy as np

from polder import structs
from polder.lost import Lost
from polder.per_class import per_class

# As in binding/object_kinds.hpp.
VALUE, OPAQUE, PLAIN, ARRAY, ASKED, SAMPLED, FILE, ITERATOR, PICKLED, *_CODE, NAMES = range(13)
FUNCTION, CLASS, MODULE = _CODE
WITH_PARTS = PLAIN, ARRAY, ASKED, SAMPLED, PICKLED

# What `random.random()` and `np.random.random()` draw from.
HIDDEN_ROOTS = (getattr(random.random, "__self__"), getattr(np.random.random, "__self__"))

# Types of the standard library whose attributes the program names.
OPEN_TO_ANY_NAME = types.FunctionType, types.SimpleNamespace, argparse.Namespace

BOUND = (
    types.MethodType,
    types.BuiltinMethodType,
    functools.partial,
    staticmethod,
    classmethod,
    property,
)
VIEWS_OF_DICTS: Any = (type({}.keys()), type({}.values()), type({}.items()), types.MappingProxyType)
WEAK: Any = (weakref.ref, *weakref.ProxyTypes)
WEAK_CONTAINERS = (weakref.WeakSet, weakref.WeakKeyDictionary, weakref.WeakValueDictionary)

# Their objects stand for something outside the program's memory, such as a thread or a picture.
_OUTSIDE = set(
    """polder _thread threading queue _queue concurrent multiprocessing asyncio subprocess socket
    _socket logging mmap tempfile runpy importlib contextlib tqdm matplotlib h5py netCDF4 zarr
    osgeo ctypes numba mpi4py pybind11_builtins""".split()
)
# The same, but these have a pickle, which opens their file again.
_OPENERS = {"xarray.backends.file_manager", "xarray.backends.locks"}
_LIBRARIES = (os.path.dirname(os.__file__) + os.sep, "/site-packages/", "/dist-packages/")

_VALUES = (type(None), bool, int, float, complex, str, bytes, range, slice, type(...))
_GENERATORS = (np.random.Generator, np.random.RandomState, np.random.BitGenerator, random.Random)
_KINDS: list[tuple[Any, int]] = [
    ((np.void, memoryview, *WEAK, BaseException, contextvars.ContextVar), ASKED),
    ((np.generic, np.dtype, np.ufunc, type(np.ma.masked), types.CodeType), VALUE),
    (random.SystemRandom, OPAQUE),
    (np.ndarray, ARRAY),
    (types.FunctionType, FUNCTION),
    (type, CLASS),
    (types.ModuleType, MODULE),
    ((*_GENERATORS, np.random.SeedSequence, *BOUND, *VIEWS_OF_DICTS), SAMPLED),
    ((collections.deque, collections.OrderedDict), ASKED),
    ((list, tuple, dict, set, frozenset, types.CellType, *WEAK_CONTAINERS), PLAIN),
    ((bytearray, array.array, io.StringIO, io.BytesIO), PICKLED),
    (io.IOBase, FILE),
]

# The compiled classes of which a survey sees all.
_READ_IN_FULL = (
    object,
    list,
    dict,
    set,
    types.SimpleNamespace,
    collections.OrderedDict,
    collections.defaultdict,
)
_PICKLING = {
    f"__{name}__" for name in "reduce reduce_ex getstate setstate getnewargs getnewargs_ex".split()
}


@per_class
def kind_of(cls: Any) -> int:
    if cls in _VALUES:
        return VALUE
    if issubclass(cls, (Lost, mmap.mmap)) or structs.is_struct(cls):
        return ASKED
    if is_outside(cls) or str(cls.__module__) in _OPENERS:
        return OPAQUE
    for classes, kind in _KINDS:
        if issubclass(cls, classes):
            return kind
    if is_hash(cls) or has_place_in_fortran(cls):
        return ASKED
    if is_compiled_iterator(cls):
        return ITERATOR
    if any(_is_librarys_container(base) for base in cls.__mro__):  # such as a DataFrame
        return PICKLED
    return PLAIN if cls.__dictoffset__ or slots_of(cls) else OPAQUE


def _is_librarys_container(cls: type) -> bool:
    is_in_python = str(cls.__module__).startswith("collections")
    return "__setitem__" in vars(cls) and not is_in_python and not home_of(cls)


@per_class
def has_attributes(cls: Any) -> bool:
    """Whether a survey reads the `__dict__` and the slots of its objects, beside their items."""
    kind = kind_of(cls)
    if kind in (FILE, ITERATOR):
        return bool(home_of(cls))
    if kind == PICKLED and str(cls.__module__).startswith("pandas"):
        return is_table(cls)  # the others hold caches, and nothing beyond their pickles
    return kind in WITH_PARTS and cls is not Lost and bool(cls.__dictoffset__ or slots_of(cls))


def is_held_weakly(cls: type) -> bool:
    """Whether a save can do without an object that has ended since a survey saw it."""
    if cls in (list, dict, set, tuple, types.CellType, types.FunctionType):
        return True
    kind = kind_of(cls)
    if kind == PLAIN and compiled_base(cls) is tuple:
        return not cls.__dictoffset__ and "_fields" in vars(cls)
    if not cls.__weakrefoffset__ or str(cls.__module__).startswith("polder"):
        return False
    if kind == PLAIN:
        return is_made_from_survey(cls) and compiled_base(cls) is object and not unsaved_in(cls)
    return kind == FILE or kind == OPAQUE and is_outside(cls)


@per_class
def compiled_base(cls: Any) -> Any:
    """The nearest class that is not written in Python. Only those add more than slots."""
    for base in cls.__mro__:
        own = vars(base)
        words = len(_own_slots(base)) + ("__dict__" in own) + ("__weakref__" in own)
        if isinstance(own.get("__new__"), types.BuiltinMethodType) or (
            len(base.__bases__) == 1
            and base.__basicsize__ > base.__base__.__basicsize__ + words * tuple.__itemsize__
        ):
            return base


def is_read_in_full(cls: Any) -> bool:
    return compiled_base(cls) in _READ_IN_FULL


@per_class
def is_made_from_survey(cls: Any) -> bool:
    """Whether a new object needs no pickle: all of it is known, and its class asks for nothing."""
    in_python = (base for base in cls.__mro__ if base not in _READ_IN_FULL)
    return is_read_in_full(cls) and not any(_PICKLING & vars(base).keys() for base in in_python)


def home_of(cls: type) -> Optional[dict[str, Any]]:
    """The names of the module that defines it, if that is the program's own."""
    names = getattr(sys.modules.get(cls.__module__), "__dict__", None)
    return names if names and is_programs(names) and not is_outside(cls) else None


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


@per_class
def unsaved_in(cls: type) -> Optional[frozenset[str]]:
    """The attributes that a survey leaves out. A pickle or cells stand for some."""
    names = listed_as_unsaved(cls)
    if is_table(cls):
        names |= getattr(cls, "_internal_names_set") - {"_attrs"}
    return frozenset(names | {"_mmap"} if issubclass(cls, np.memmap) else names) or None


def listed_as_unsaved(cls: type) -> set[str]:
    """The attributes that it and its bases name in `__unsaved__`, as in `__slots__`."""
    names: set[str] = set()
    for base in cls.__mro__:
        listed = vars(base).get("__unsaved__", ())
        for name in [listed] if isinstance(listed, str) else listed:
            names.add(f"_{base.__name__.lstrip('_')}{name}" if name.startswith("__") else name)
    return names


def has_place_in_fortran(cls: type) -> bool:
    """As SciPy's vode, zvode and lsoda have. They go on from there if they are `initialized`."""
    return str(cls.__module__).startswith("scipy.") and hasattr(cls, "active_global_handle")


def has_variables(names: dict[str, Any]) -> bool:
    """Whether those of its running functions count, and its own while one of them runs."""
    return is_programs(names) or str(names.get("__name__")).partition(".")[0] not in _OUTSIDE


def is_table(cls: type) -> bool:
    """A DataFrame or a Series."""
    return hasattr(cls, "_internal_names_set") and hasattr(cls, "_consolidate_inplace")


def is_hash(cls: type) -> bool:
    return hasattr(cls, "hexdigest") and not home_of(cls)


def is_compiled_iterator(cls: type) -> bool:
    """So that its place is out of reach."""
    return isinstance(getattr(cls, "__next__", None), types.WrapperDescriptorType)


def is_outside(cls: type) -> bool:
    return str(cls.__module__).partition(".")[0] in _OUTSIDE or cls.__name__.startswith("polder ")


@per_class
def slots_of(cls: Any) -> dict[str, Any]:
    """Each name, with its descriptor."""
    return {name: slot for base in cls.__mro__[::-1] for name, slot in _own_slots(base).items()}


def _own_slots(cls: type) -> dict[str, Any]:
    members = (
        vars(cls).items() if "__slots__" in vars(cls) or cls is collections.defaultdict else ()
    )
    return {name: each for name, each in members if isinstance(each, types.MemberDescriptorType)}


def attributes_of(thing: Any) -> dict[str, Any]:
    """With its slots, and past any `__getattr__`."""
    cls = type(thing)
    names: dict[str, Any] = {}
    with contextlib.suppress(AttributeError):
        names.update(dict.items(object.__getattribute__(thing, "__dict__")))
    for name, slot in slots_of(cls).items():
        with contextlib.suppress(AttributeError):
            names[name] = slot.__get__(thing)
    return names


def put_attributes(thing: Any, assigned: dict[str, Any], deleted: Iterable[str] = ()) -> None:
    slots = slots_of(type(thing))
    for name in deleted:
        with contextlib.suppress(AttributeError):
            slots[name].__delete__(thing) if name in slots else dict.pop(
                object.__getattribute__(thing, "__dict__"), name, None
            )
    for name, value in assigned.items():
        if name in slots:
            slots[name].__set__(thing, value)
        elif name in ("__class__", "__dict__"):
            if object.__getattribute__(thing, name) is not value:
                compiled_base(type(thing)).__setattr__(thing, name, value)
        else:
            dict.__setitem__(object.__getattribute__(thing, "__dict__"), name, value)
