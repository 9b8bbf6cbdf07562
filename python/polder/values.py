"""Turns what a program passes into values of a declared type, or refuses it."""

from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

T = TypeVar("T", bound=np.generic)


def _holds_masked_arrays(values: object) -> bool:
    """In lists and tuples, at any depth."""
    if not isinstance(values, (list, tuple)):
        return False
    types = set(map(type, values))
    return any(issubclass(each, np.ma.MaskedArray) for each in types) or (
        any(issubclass(each, (list, tuple)) for each in types)
        and any(map(_holds_masked_arrays, values))
    )


def without_masked_cells(values: Any) -> Any:
    if isinstance(values, np.ma.MaskedArray):
        return values.data[~np.broadcast_to(values.mask, values.shape)]
    if not _holds_masked_arrays(values):
        return values
    parts = [np.ravel(without_masked_cells(each)) for each in values]
    return np.concatenate([part for part in parts if part.size] or parts)


def _refuse_masked_cells(values: Any) -> None:
    if isinstance(values, np.ma.MaskedArray) and b"\x01" in values.mask.tobytes():  # records too
        raise ValueError("the array has masked cells. Pass its filled(value) or compressed()")
    for each in values if _holds_masked_arrays(values) else ():
        _refuse_masked_cells(each)


def unmasked(values: Any) -> NDArray[Any]:
    """Refuses to take what lies under a mask for values."""
    _refuse_masked_cells(values)
    return np.asarray(values)


def _tuples_in(values: Any) -> Any:
    """Records and their arrays become tuples and lists, which hold Python's own numbers."""
    if isinstance(values, list) or isinstance(values, np.ndarray) and values.ndim:
        return [*map(_tuples_in, values)]
    if isinstance(values, np.ndarray):
        values = values[()]
    if not isinstance(values, (tuple, np.void)):
        raise TypeError(f"a record is a tuple of its fields, not {type(values).__name__}")
    return tuple(cast(Any, values))


def _convert_records(values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Field by field: by name if they have these names, and else by position."""
    _refuse_masked_cells(values)
    names = dtype.names or ()
    if isinstance(values, int) and values == 0:
        return np.zeros((), dtype)
    if not isinstance(values, (np.ndarray, np.void)) or not values.dtype.names:
        values = np.array(_tuples_in(values), [(name, object) for name in names])
    given = np.asarray(values)
    if given.dtype == dtype:
        return np.asarray(given, order="C")
    theirs = given.dtype.names or ()
    if set(theirs) == set(names):
        theirs = names
    elif len(theirs) != len(names) or any(a != b and a in names for a, b in zip(theirs, names)):
        raise TypeError(f"expected records with the fields {names}, not {theirs}")
    records = np.zeros(given.shape, dtype)
    for their, name in zip(theirs, names if given.size else ()):
        field = given[their]
        cells = convert(field.tolist() if field.dtype == object else field, dtype[name].base)
        missing = records[name].ndim - cells.ndim  # one value for a field that is an array
        records[name] = cells.reshape(cells.shape + (1,) * missing)
    return records


def _require_fit(given: NDArray[Any], dtype: np.dtype[Any], may_wrap: bool) -> None:
    if dtype.kind in "iu" and given.dtype.kind not in "iub":
        raise TypeError(f"expected integers, not {given.dtype}")
    if dtype.kind == "f" and given.dtype.kind == "c":
        raise TypeError(f"expected real numbers, not {given.dtype}")
    if dtype.kind in "iu" and not may_wrap and not np.can_cast(given.dtype, dtype):
        limits = np.iinfo(dtype.str)
        for extreme in int(given.min()), int(given.max()):
            if not limits.min <= extreme <= limits.max:
                raise OverflowError(f"{extreme} does not fit {dtype}. To wrap it, use astype")
    if dtype.kind == "b" and np.any(given.astype(bool) != given):
        raise ValueError("expected True or False. To test for zero, use astype")
    if dtype.kind in "SU" and np.any(given.astype(dtype) != given.astype(dtype.kind)):
        raise ValueError(f"a text is too long for {dtype}. To cut it off, use astype")


def convert(values: Any, dtype: np.dtype[T], may_wrap: bool = False) -> NDArray[T]:
    """Contiguous values of `dtype`, copied only if need be. No part of a value is cut off.

    With `may_wrap`, integers wrap round, as their sums do.
    """
    if dtype.names:
        return _convert_records(values, dtype)
    given = unmasked(values)
    if given.dtype == dtype or given.size == 0:
        return np.asarray(given, dtype, order="C")
    _require_fit(given, dtype, may_wrap)
    try:
        with np.errstate(over="raise"):
            return np.asarray(given, dtype, order="C")
    except FloatingPointError:
        raise OverflowError(f"a value does not fit {dtype}. To get infinity, use astype") from None
