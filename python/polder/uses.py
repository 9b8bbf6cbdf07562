"""What expressions such as `name[i] = 0`, `name.x += 1` and `name.append(1)` do to a variable."""

from __future__ import annotations

import inspect
import mmap
from collections.abc import MutableMapping, MutableSequence, MutableSet, ValuesView
from typing import Iterator, NamedTuple

import numpy as np

from polder.bytecode import GROWING_METHODS, LOADS, READING, Code

_CONTAINERS = (MutableSequence, MutableSet, MutableMapping)
_FILE_LIBRARIES = {"h5py", "h5netcdf", "netCDF4", "tables", "zarr", "shelve", "dbm"}
_MEASURES = {"shape", "size", "dtype", "ndim", "nbytes"}
_CALL = "()"

Path = tuple[str, ...]


class Key(str):
    """In a path, as in `name["key"]`."""


class Use(NamedTuple):
    at: int
    path: Path  # a variable, and the attributes, keys and calls that lead on from it
    how: str  # store, clear, add, operator or method, which change it; or read or measure
    is_of_item: bool = False  # rather than of the object itself

    @property
    def target(self) -> tuple[str, ...]:
        """What a call returns can only be a part of the method's object."""
        return self.path[: max(self.path.index(_CALL) - 1, 1)] if _CALL in self.path else self.path

    @property
    def last_name(self) -> str:
        return [part for part in self.target if not isinstance(part, Key)][-1]

    def name(self) -> str:
        first, *rest = self.target
        return first + "".join(f"[{at!r}]" if isinstance(at, Key) else f".{at}" for at in rest)

    def overlaps(self, other: Use) -> bool:
        return all(one == two for one, two in zip(self.target, other.target))

    def objects(self, variable: object) -> list[object]:
        """Those along the path, or None where there is none yet."""
        objects = [variable]
        for name in self.target[1:]:
            objects.append(_part(objects[-1], name))
        return objects

    def can_change(self, variable: object) -> bool:
        """Polder's own objects have methods with the same names as a list's."""
        objects = self.objects(variable)
        if self.how in ("store", "clear") and any(map(is_file, objects)):
            return False
        if self.is_of_item:
            objects[-1] = _an_item(objects[-1])
        if _CALL in self.path or self.is_of_item or self.how == "operator":
            return isinstance(objects[-1], (*_CONTAINERS, np.ndarray))
        is_new_item = objects[-1] is None and isinstance(self.path[-1], Key)
        return self.how != "method" or is_new_item or isinstance(objects[-1], _CONTAINERS)


def _part(owner: object, name: str) -> object:
    if isinstance(name, Key):
        return owner.get(name) if isinstance(owner, dict) else None
    return inspect.getattr_static(owner, name, None)


def _an_item(owner: object) -> object:
    if isinstance(owner, np.ndarray):
        return owner if owner.ndim > 1 else None
    items = owner.values() if isinstance(owner, dict) else owner
    return next(iter(items), None) if isinstance(items, (list, tuple, ValuesView)) else None


def is_file(value: object) -> bool:
    """Then what is stored in it outlives a rollback."""
    if isinstance(value, np.memmap):
        return value.mode in ("r+", "w+")
    return isinstance(value, mmap.mmap) or type(value).__module__.split(".")[0] in _FILE_LIBRARIES


def _key(code: Code, subscript: int) -> tuple[str, ...]:
    at = subscript - 1
    while code.all[at].opname == "COPY":
        at -= 1
    each = code.all[at]
    is_key = each.opname == "LOAD_CONST" and isinstance(each.argval, str)
    return (Key(each.argval),) if is_key else ()


def _walk(code: Code, places: range) -> Iterator[tuple[int, Use]]:
    """Each step of each expression, with its first place. An expression starts where its variable
    does, which Python tells from version 3.11."""
    loaded: dict[object, tuple[int, tuple[str, ...]]] = {}
    for at in places:
        each = code.all[at]
        span = getattr(each, "positions", None)
        start = (span.lineno, span.col_offset) if span and span.col_offset is not None else at
        if each.opname in LOADS:
            loaded[start] = at, (each.argval,)
            is_length = code.variable(at - 1, LOADS) == "len" and "CALL" in code.all[at + 1].opname
            how = "clear" if code.is_out_argument(at) else "measure" if is_length else "read"
            yield at, Use(at, (each.argval,), how)
        if start not in loaded:
            continue
        first, path = loaded[start]
        part = (each.argval,) if each.opname.endswith(("_ATTR", "_METHOD")) else ()
        part = _key(code, at) if each.opname.endswith("_SUBSCR") else part
        part = (_CALL,) if each.opname in ("CALL", "CALL_KW", "CALL_FUNCTION_EX") else part
        if each.opname in READING and code.all[at - 1].opname == "SWAP":
            yield first, Use(at, path, "add")
        elif each.opname in READING or (code.is_part_for_output(at) and not part):
            yield first, Use(
                at, path + part, "add" if code.reads_its_target(first, at) else "store"
            )
        elif part:
            loaded[start] = first, path + part
            name = None if isinstance(part[0], Key) else part[0]
            if name in ("clear", "fill"):
                yield first, Use(at, path, "clear")
            elif name in GROWING_METHODS:
                yield first, Use(at, path, "method")
            yield first, Use(at, path + part, "measure" if name in _MEASURES else "read")


def changes(code: Code, places: range) -> list[Use]:
    return [use for _, use in _walk(code, places) if use.how not in ("read", "measure")]


def last_steps(code: Code, places: range) -> dict[int, Use]:
    """One for each expression, with its whole path, by its first place."""
    return dict(_walk(code, places))


def reads(code: Code, places: range) -> list[Use]:
    return [use for use in last_steps(code, places).values() if use.how in ("read", "measure")]
