"""Arrays, and the other objects that hold cells or show those of another."""

from __future__ import annotations

import array
import ctypes
import mmap
import pickle
from typing import Any, Iterator

import numpy as np

from polder import _core, kinds, structs


def cells_of(any_array: Any) -> np.ndarray[Any, Any]:
    return np.ndarray.view(any_array, np.ndarray)


def content_of(entry: _core.Entry) -> Any:
    return cells_of(entry.object) if entry.content is None else entry.content


def owner_of(thing: Any) -> Any:
    """Of a view, the object with which its cells are saved. Anything else is its own."""
    owner = thing
    while (thing := _base_of(thing)) is not None:
        if issubclass(type(thing), (np.ndarray, bytearray, array.array)) or (
            structs.is_struct(type(thing)) and thing._b_needsfree_
        ):
            owner = thing
    return owner


def _base_of(thing: Any) -> Any:
    cls = type(thing)
    if issubclass(cls, np.ndarray):
        return vars(np.ndarray)["base"].__get__(thing)  # an expired view raises if it is asked
    if cls is memoryview:
        return None if "released" in repr(thing) else thing.obj
    if structs.is_struct(cls):
        return structs.base_of(thing)
    # The last is the helper of `as_strided`.
    return thing.base if issubclass(cls, (np.void, _Span)) or cls.__name__ == "DummyArray" else None


def has_cells_to_save(borrower: Any) -> bool:
    """Of an array over memory that no surveyed object owns."""
    base = _base_of(borrower)
    is_ours = _is_private(base) if isinstance(base, mmap.mmap) else not kinds.is_outside(type(base))
    return is_ours and cells_of(borrower).flags.writeable


def _is_private(mapping: mmap.mmap) -> bool:
    """So that stores reach no file."""
    try:
        return not mapping.closed and ("ACCESS_COPY" in repr(mapping) or mapping.size() < 0)
    except OSError:  # it has no file
        return True


def parts_of(thing: Any) -> tuple[Any, ...]:
    if isinstance(thing, mmap.mmap):
        return (
            () if thing.closed else (b"%d" % thing.tell(), thing[:] if _is_private(thing) else b"")
        )
    if (owner := owner_of(thing)) is not thing:
        return (owner,)
    if isinstance(thing, memoryview):
        return (_base_of(thing),)
    if isinstance(thing, np.void) or thing.dtype.kind == "T":  # NumPy 2's texts
        return (pickle.dumps(thing.tolist()),)
    return tuple(_objects_in(cells_of(thing)))


def _objects_in(cells: Any) -> Iterator[Any]:
    for name in cells.dtype.names or ():
        yield from _objects_in(cells[name])
    yield from cells.flat if cells.dtype.kind == "O" else ()


def put_parts(thing: Any, parts: list[Any]) -> None:
    if isinstance(thing, mmap.mmap):
        thing.seek(int(parts[0])) if parts else thing.close()
        if parts and parts[1]:
            thing[:] = parts[1]
    elif isinstance(thing, np.void):
        if type(parts[0]) is bytes and thing.dtype.names:
            for name, value in zip(thing.dtype.names, pickle.loads(parts[0])):
                thing[name] = value
    elif owner_of(thing) is thing and thing.dtype.kind == "T":
        put_cells(thing, np.array(pickle.loads(parts[0]), thing.dtype))
    elif owner_of(thing) is thing and thing.dtype.kind == "O":
        put_cells(thing, np.fromiter(parts, object, len(parts)).reshape(thing.shape))


def put_cells(any_array: Any, cells: Any) -> None:
    is_writeable = cells_of(any_array).flags.writeable
    if not is_writeable:
        np.ndarray.setflags(any_array, write=True)
    np.copyto(cells_of(any_array), cells)
    if not is_writeable:
        np.ndarray.setflags(any_array, write=False)


def put_form(any_array: Any, form: tuple[Any, ...]) -> None:
    """In place, and past the setters of a subclass, whose attributes have their own changes."""
    shape, dtype, _, is_writeable = form
    for name, value in ("dtype", dtype), ("shape", shape):
        if getattr(cells_of(any_array), name) != value:
            getattr(np.ndarray, name).__set__(any_array, value)
    if is_writeable not in (None, cells_of(any_array).flags.writeable):
        np.ndarray.setflags(any_array, write=is_writeable)


def address_of(thing: Any) -> int:
    if structs.is_struct(type(thing)):
        return ctypes.addressof(thing)
    if isinstance(thing, np.void):
        return int(thing.__array_interface__["data"][0])
    cells = cells_of(thing) if isinstance(thing, np.ndarray) else np.asarray(memoryview(thing))
    return int(cells.ctypes.data)


def laid_out(cls: Any, shape: Any, dtype: Any, strides: Any, cells: Any) -> Any:
    """A new array that owns its cells. NumPy sums in the order of memory, so the strides count."""
    owner = np.ndarray.__new__(cls, shape, dtype, strides=strides if all(shape) and shape else None)
    if cells is not None:
        put_cells(owner, cells)
    return owner


class _Span:
    """Shows NumPy some bytes of `base`, whatever its layout and its flags."""

    def __init__(self, base: Any, offset: int, size: int):
        self.base = base
        data = address_of(base) + offset, False
        self.__array_interface__ = {"data": data, "shape": (size,), "typestr": "|u1", "version": 3}


def view_of(cls: Any, shape: Any, dtype: Any, owner: Any, offset: int, strides: Any) -> Any:
    if isinstance(owner, np.ndarray) and not owner.flags.forc:
        owner = np.ndarray.transpose(owner, np.argsort(owner.strides)[::-1].tolist())
    if isinstance(owner, np.ndarray) and not (
        (cells := cells_of(owner)).flags.forc and cells.flags.writeable
    ):
        steps = [(extent - 1) * stride for extent, stride in zip(cells.shape, cells.strides)]
        first = sum(step for step in steps if step < 0)
        span = _Span(owner, first, sum(steps) - 2 * first + cells.itemsize)
        owner, offset = np.asarray(span), offset - first
    return np.ndarray.__new__(
        cls, shape, dtype, owner, offset if all(shape) else 0, strides if all(shape) else None
    )


def memoryview_of(code: str, *where: Any) -> memoryview:
    """NumPy has one code for each type, where `struct` may have two."""
    *placed, is_readonly = where
    view = memoryview(view_of(np.ndarray, *placed))
    view = view if view.format == code else view.cast("B").cast(code, placed[0])
    return view.toreadonly() if is_readonly else view


def struct_in(cls: Any, owner: Any, offset: int) -> Any:
    return cls.from_buffer(view_of(np.ndarray, (ctypes.sizeof(cls),), "u1", owner, offset, None))
