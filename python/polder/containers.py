"""A library's container, such as a DataFrame. Its pickle stands for what compiled code holds."""

from __future__ import annotations

import array
import collections
import gc
import io
import pickle
import types
from typing import Any, Iterable, Sequence

import numpy as np

from polder import buffers, constants, kinds

_CLOSED = b""  # in place of the pickle of a file in memory
_NEVER_FINALIZED: list[Any] = []


def taken_apart(whole: Any) -> tuple[Any, ...]:
    """Its pickle, and then the parts that are surveyed by themselves: those that other variables
    may share, and those with no pickle. Nothing, if it has no compiled state to give."""
    cls, attributes = type(whole), kinds.attributes_of(whole)
    if issubclass(cls, io.IOBase) and whole.closed:
        return _CLOSED, cls
    cores = _cores_of(whole)
    if kinds.is_made_from_survey(cls) and not cores:
        return ()
    held = [each for name, each in attributes.items() if name not in cores]
    held += [] if kinds.is_read_in_full(cls) or cores else gc.get_referents(whole)
    lasting = {id(each) for each in held if _is_surveyed(each)}
    for is_wary in False, True:
        pickler = _Pickler(file := io.BytesIO(), whole, lasting, is_wary)
        try:
            pickler.dump(whole)
            return file.getvalue(), *pickler.parts
        except Exception:
            continue
    return ()


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, whole: Any, lasting: set[int], is_wary: bool):
        super().__init__(file, 5)
        self._whole, self._lasting, self._is_wary = whole, lasting, is_wary
        self.parts: list[Any] = []

    def persistent_id(self, part: Any) -> Any:
        cls = type(part)
        if cls in (str, int, float, bytes, tuple) or part is self._whole:
            return None
        if issubclass(cls, (type, types.FunctionType)):
            is_apart = part.__module__ == "__main__" or not constants.has_name(part)
        else:
            is_apart = id(part) in self._lasting or issubclass(cls, np.ndarray)
            is_apart = (
                is_apart
                or bool(kinds.home_of(cls))
                or self._is_wary
                and not constants.has_pickle(part)
            )
        if is_apart:
            self.parts.append(part)
        return len(self.parts) if is_apart else None


def _cores_of(whole: Any) -> dict[str, Any]:
    """The attributes for which its pickle stands."""
    cls = type(whole)
    listed = kinds.listed_as_unsaved(cls)
    return {
        name: each
        for name, each in kinds.attributes_of(whole).items()
        if name not in listed
        if not kinds.has_attributes(cls) or name in (kinds.unsaved_in(cls) or ()) or _is_core(each)
    }


def _is_surveyed(part: Any) -> bool:
    return kinds.kind_of(type(part)) != kinds.VALUE and not _is_core(part)


def _is_core(part: Any, wrappers: int = 2) -> bool:
    """Whether it has compiled state that a survey does not see, or a library has wrapped that."""
    cls = type(part)
    if kinds.kind_of(cls) not in (kinds.PLAIN, kinds.OPAQUE) or kinds.is_outside(cls):
        return False
    if not kinds.is_read_in_full(cls):
        return not issubclass(cls, (tuple, frozenset, int, str))
    is_wrapper = wrappers > 0 and kinds.has_attributes(cls) and not kinds.home_of(cls)
    return is_wrapper and any(
        _is_core(each, wrappers - 1) for each in kinds.attributes_of(part).values()
    )


def made_of(parts: Sequence[Any]) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, at: int) -> Any:
            return held[at]

    if parts[0] == _CLOSED:
        (file := parts[1]()).close()
        return file
    held = list(parts)
    try:
        return Unpickler(io.BytesIO(parts[0])).load()
    finally:
        held.clear()  # a class lasts until a collection


def copy_of(parts: Sequence[Any]) -> Any:
    """To take a state from. Its finalizer must not close the parts, so it then lives for good."""
    copy = made_of(parts)
    if hasattr(type(copy), "__del__") and len(parts) > 1:
        _NEVER_FINALIZED.append(copy)
    return copy


def can_be_put_together(cls: type) -> bool:
    return (
        issubclass(cls, (bytearray, array.array))
        or kinds.is_read_in_full(cls)
        or hasattr(cls, "__setstate__")
    )


def put_together(whole: Any, parts: list[Any]) -> None:
    cls = type(whole)
    if not parts or not can_be_put_together(cls):  # a new one has been made of them
        return
    if parts[0] == _CLOSED:
        whole.close()
        return
    copy = copy_of(parts)
    if isinstance(whole, (bytearray, array.array)):
        whole[:] = copy
    elif isinstance(whole, io.BytesIO) and len(whole.getvalue()) == len(copy.getvalue()):
        whole.getbuffer()[:] = copy.getvalue()  # a view may show it
        whole.seek(copy.tell())
    elif not kinds.is_read_in_full(cls):
        if (state := (*copy.__reduce_ex__(5), None)[2]) is not None:
            whole.__setstate__(state)
    else:
        stale = () if kinds.has_attributes(cls) else kinds.attributes_of(whole)
        kinds.put_attributes(whole, _cores_of(copy), stale)


def link_tables(tables: Iterable[Any]) -> None:
    """From version 2, pandas may copy a column before it writes to it, if it knows of another table
    that shows the same cells. A pickle does not tell it."""
    sharing = collections.defaultdict(list)
    for table in tables:
        for block in getattr(table._mgr, "blocks", ()):
            cells = getattr(block.values, "_ndarray", getattr(block.values, "_data", block.values))
            if hasattr(block, "refs"):
                sharing[id(buffers.owner_of(cells))].append(block)
    for first, *others in sharing.values():
        for block in others:
            if block.refs is not first.refs:
                block.refs = first.refs
                first.refs.add_reference(block)
