"""The state of a struct, an array or a number of ctypes: its bytes, but for its pointers."""

from __future__ import annotations

import ctypes
from typing import Any, Iterator

from polder.per_class import per_class

_ADDRESSES = set("PzZO")


def is_struct(cls: Any) -> bool:
    if issubclass(cls, ctypes._SimpleCData):
        return getattr(cls, "_type_", "P") not in _ADDRESSES
    return issubclass(cls, (ctypes.Structure, ctypes.Union, ctypes.Array))


def base_of(struct: Any) -> Any:
    """What it was taken from, if it lies in the memory of another object."""
    if struct._b_needsfree_ or struct._b_base_ is not None:
        return struct._b_base_
    array = getattr(struct, "__keep", None)  # of `np.ctypeslib.as_ctypes`
    kept = struct._objects.values() if isinstance(struct._objects, dict) else [struct._objects]
    return next((each.obj for each in kept if isinstance(each, memoryview)), array)


def parts_of(struct: Any) -> tuple[Any, ...]:
    """Its bytes, and those of its pointers. Memory at a bare address is a library's."""
    if not struct._b_needsfree_:
        return ()
    data = ctypes.string_at(ctypes.addressof(struct), ctypes.sizeof(struct))
    return data, b"".join(data[span] for span in pointers_in(type(struct)))


def put_parts(struct: Any, parts: list[Any]) -> None:
    if struct._b_needsfree_:
        data, present = bytearray(parts[0]), parts_of(struct)[0]
        if len(data) != len(present):
            raise ValueError(f"{type(struct).__name__} has another size")
        for span in pointers_in(type(struct)):
            data[span] = present[span]
        ctypes.memmove(ctypes.addressof(struct), bytes(data), len(data))


@per_class
def pointers_in(cls: Any) -> list[slice]:
    return [slice(at, at + ctypes.sizeof(ctypes.c_void_p)) for at in _offsets_of_pointers(cls)]


def _offsets_of_pointers(cls: Any) -> Iterator[int]:
    if not is_struct(cls):
        yield 0
    elif hasattr(cls, "_length_"):
        for at in _offsets_of_pointers(cls._type_):
            yield from range(at, ctypes.sizeof(cls), ctypes.sizeof(cls._type_))
    for base in cls.__mro__:
        for name, field, *_ in vars(base).get("_fields_", ()):
            yield from (getattr(base, name).offset + at for at in _offsets_of_pointers(field))
