"""Names for what a Job declares, and the conversion of indices and values for them."""

import enum
from dataclasses import dataclass
from typing import Any, Generic, Optional, Sequence, Union

import numpy as np
from numpy.typing import ArrayLike, NDArray

from polder.values import T, convert, unmasked

# One slice for each dimension, as in np.s_[0:4, 8:16]. Its ends are global indices: a negative one
# is that index, and one that is left out is the array's bound.
Box = tuple[slice, ...]
Boxes = Union[slice, Box]
Point = Union[int, np.integer[Any], tuple[int, ...]]
Corners = tuple[list[int], list[int]]
Element = Union[type[T], np.dtype[T]]


class Access(enum.IntEnum):
    """Who may use get, put and their kin. Views, halos and transfers work on every array."""

    OPEN = 0
    OPEN_IN_POD = 1
    CLOSED = 2
    OPEN_ON_DEMAND = 3


@dataclass(frozen=True)
class Layout:
    """An array's indices and, for each dimension, those at which a new tile starts."""

    bounds: Box
    cuts: Sequence[Sequence[int]] = ()


Extents = Union[int, Sequence[int], Layout]


@dataclass(frozen=True)
class Part:
    """One end of a transfer."""

    end: tuple[int, int, Corners]


@dataclass(frozen=True)
class Handle(Generic[T]):
    name: str
    id: int
    dtype: np.dtype[T]

    def _values(self, values: ArrayLike, may_wrap: bool = False) -> NDArray[T]:
        return convert(values, self.dtype, may_wrap)


@dataclass(frozen=True)
class Array(Handle[T]):
    """An array that starts as all zeros. `bounds` are those of this pod's copy of a pod array."""

    bounds: Box

    def part(self, box: Boxes, pod: Optional[int] = None) -> Part:
        """A box of a job array, or of one pod's copy of a pod array."""
        return Part((self.id, -1 if pod is None else pod, self._corners(box)))

    def _corners(self, box: Boxes) -> Corners:
        return corners_of(box, self.bounds, self.name)

    def _points(self, points: ArrayLike) -> tuple[NDArray[np.int64], tuple[int, ...]]:
        """The indices, and the shape of the values that go with them."""
        if np.asarray(points).dtype == bool:
            return self._points_of_mask(unmasked(points))
        indices = convert(points, INDEX)
        dimensions = len(self.bounds)
        if (dimensions == 1 and not isinstance(points, tuple)) or indices.shape == (0,):
            return indices, indices.shape
        if indices.shape[-1:] != (dimensions,) or (isinstance(points, tuple) and indices.ndim > 1):
            raise IndexError(
                f"a point of array '{self.name}' has {dimensions} indices. "
                f"Give many as an array of shape (count, {dimensions})"
            )
        return indices, indices.shape[:-1]

    def _points_of_mask(self, mask: NDArray[Any]) -> tuple[NDArray[np.int64], tuple[int, ...]]:
        corners = self._corners(self.bounds)
        if mask.shape != extents_of(corners):
            raise IndexError(
                f"a boolean mask of array '{self.name}' has its shape, {extents_of(corners)}, and "
                f"not {mask.shape}. For a part of it, add the part's origin to np.argwhere(mask)"
            )
        indices = convert(np.argwhere(mask) + corners[0], INDEX)
        return indices, indices.shape[:1]


class HeldArray(Array[T]):
    """A stencil holds its cells, and gives its views."""


class State(Handle[T]):
    """One value that is private to each worker, and survives rollbacks."""


class List(Handle[T]):
    """Private state that grows and shrinks."""


class Mailbox(Handle[T]):
    """Takes messages of one type, on every worker."""


INDEX = np.dtype(np.int64)


def plain_dtype(element: Element[T]) -> np.dtype[T]:
    dtype: np.dtype[Any] = np.dtype(element)
    if dtype.hasobject or not dtype.isnative or dtype.shape or dtype.itemsize == 0:
        raise TypeError(f"{dtype} cannot be saved as bytes. Use a number or a record of numbers")
    return dtype


def layout_of(extents: Extents) -> tuple[Corners, Sequence[Sequence[int]]]:
    if isinstance(extents, Layout):
        begin = [span.start or 0 for span in extents.bounds]
        return (begin, [span.stop for span in extents.bounds]), extents.cuts
    end = np.atleast_1d(extents).tolist()
    return ([0] * len(end), end), ()


def is_box(where: object) -> bool:
    return type(where) is slice or (type(where) is tuple and slice in map(type, where))


def corners_of(box: Boxes, bounds: Box, name: str) -> Corners:
    spans = box if isinstance(box, tuple) else (box,)
    if len(spans) != len(bounds):
        raise IndexError(f"a box of '{name}' has {len(bounds)} slices")
    begin, end = [], []
    for span, bound in zip(spans, bounds):
        if type(span) is not slice or span.step not in (None, 1):
            raise IndexError(f"a box is made of slices with no step, not {span!r}")
        begin.append(bound.start if span.start is None else span.start)
        end.append(bound.stop if span.stop is None else span.stop)
        if end[-1] < min(0, bound.start) and end[-1] < begin[-1]:
            raise IndexError(
                f"a box of '{name}' ends at {end[-1]}. Its ends are global indices, which do not "
                f"count from the back: write {bound.stop + end[-1]}"
            )
    return begin, end


def extents_of(corners: Corners) -> tuple[int, ...]:
    return tuple([max(end - begin, 0) for begin, end in zip(*corners)])
