"""What a save calls as it is loaded, to make the objects that a loop has made."""

from __future__ import annotations

import collections
import types
import weakref
from typing import Any

import numpy as np

from polder import _core, buffers, kinds
from polder.lost import Lost


def made_or_lost(lost: Lost, make: Any, *arguments: Any) -> Any:
    try:
        if Lost not in map(type, (make, *arguments)):
            return make(*arguments)
    except _core.Error:
        raise
    except Exception as error:
        return Lost(lost._guard, f"{lost._what} ({error!r})")
    return Lost(lost._guard, lost._what)


def blank(cls: Any, *arguments: Any) -> Any:
    """With no call of the class's own code."""
    return kinds.compiled_base(cls).__new__(cls, *arguments)


def give_attributes(thing: Any, attributes: dict[str, Any]) -> None:
    if type(thing) is not Lost:
        kinds.put_attributes(thing, attributes)


def give_items(any_array: Any, items: list[Any]) -> None:
    if type(any_array) is not Lost:
        buffers.put_parts(any_array, items)


def set_state(thing: Any, state: Any) -> None:
    """As pickle does, but without a call of `__getattr__` on an object that is still empty."""
    if hasattr(type(thing), "__setstate__"):
        thing.__setstate__(state)
    elif type(thing) is not Lost:
        attributes, slots = state if isinstance(state, tuple) else (state, {})
        if attributes:
            vars(thing).update(attributes)
        for name, value in slots.items():
            setattr(thing, name, value)


def record_of(dtype: Any, owner: Any, offset: int) -> Any:
    """Unlike any other scalar, it shares its cells with the array that it was taken from."""
    return buffers.view_of(np.ndarray, (), dtype, owner, offset, ())[()]


def array_of(cls: Any, cells: Any) -> Any:
    return buffers.laid_out(cls, cells.shape, cells.dtype, cells.strides, cells)


def method(function: Any, owner: Any) -> Any:
    return types.MethodType(function, owner)


def view_of_dict(kind: str, mapping: Any) -> Any:
    if kind == "mappingproxy":
        return types.MappingProxyType(mapping)
    base, _, name = kind.partition("_")
    return getattr(dict if base == "dict" else collections.OrderedDict, name)(mapping)


def proxy(target: Any) -> Any:
    return weakref.proxy(set() if target is None else target)


def weak_reference(cls: Any, parts: tuple[Any, Any]) -> Any:
    """A weak container stands for its own callback. One whose object has ended gets a brief one."""
    target, callback = parts
    if isinstance(callback, kinds.WEAK_CONTAINERS):
        callback = getattr(callback, "_remove")
    return weakref.ref.__new__(cls, set() if target is None else target, callback)
