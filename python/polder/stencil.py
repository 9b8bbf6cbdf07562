"""Stencils with the bits of one undivided run. docs/stencil.md explains them."""

from __future__ import annotations

import sys
from dataclasses import dataclass
from typing import Any, Callable, Generic, Iterable, Optional, Sequence, Union

import numpy as np
from numpy.typing import ArrayLike, NDArray

from polder import _core
from polder.handles import Access, Box, Corners, Element, HeldArray, corners_of, plain_dtype
from polder.values import T, convert
from polder.job import Job, Periodic
from polder.loop_guard import LoopGuard
from polder.scope import Step, _require

# As in polder/stencil_core.hpp.
_STEPPED, _CONSTANT, _RECORD = range(3)


@dataclass(frozen=True)
class _Cells:
    stencil: Stencil
    number: int


@dataclass(frozen=True)
class Field(_Cells, HeldArray[T]):
    """Takes a new value at every step. It starts as zeros, and is zero beyond the grid."""


@dataclass(frozen=True)
class Constant(_Cells, Generic[T]):
    """Never changes, so it is loaded where it is needed, and is neither sent nor saved."""

    dtype: np.dtype[T]


@dataclass(frozen=True)
class Record(_Cells, HeldArray[T]):
    """What the kernel notes about a cell. It starts as zeros, and no field may depend on it."""


@dataclass(frozen=True)
class Network(_Cells, Generic[T]):
    """Nodes that each sit on one cell, and take a new value at every step."""

    dtype: np.dtype[T]


@dataclass(frozen=True)
class Node(Generic[T]):
    """One node of a network. It ends with its slice."""

    _slice: Slice
    _network: Network[T]
    number: int
    cell: tuple[int, ...]

    @property
    def cell_in_box(self) -> tuple[int, ...]:
        """The same cell, as an index into a view of the slice's box."""
        return tuple(index - part.start for index, part in zip(self.cell, self._slice.box))

    @property
    def is_owned(self) -> bool:
        return all(part.start <= at < part.stop for at, part in zip(self.cell, self._slice.owned))

    @property
    def value(self) -> Any:
        """In a kernel, as the step before left it."""
        return self._slice._raw.value(self._network.number, self.number)[()]

    def heard(self, link: int) -> Any:
        """In a kernel, what the other end of that link set, as many steps ago as its delay."""
        return self._slice._raw.heard(self._network.number, self.number, link)[()]

    def set(self, value: ArrayLike) -> None:
        one = convert(value, self._network.dtype).reshape(())
        self._slice._raw.set(self._network.number, self.number, one)


class Slice:
    """A box of cells. Its views are indexed from 0, and end with its callback or superstep."""

    __slots__ = ("_stencil", "_raw")

    def __init__(self, stencil: Stencil, raw: _core.Slice):
        self._stencil = stencil
        self._raw = raw

    @property
    def box(self) -> Box:
        return self._raw.box()

    @property
    def step(self) -> int:
        """From 0 in each advance()."""
        return self._raw.step()

    @property
    def owned(self) -> Box:
        """The part of the box where each cell and step comes up once in the whole job."""
        return self._raw.owned()

    @property
    def owned_in_box(self) -> Box:
        """The same cells, as an index into a view of the box."""
        return tuple(
            slice(max(part.start - whole.start, 0), max(part.stop - whole.start, 0))
            for part, whole in zip(self.owned, self.box)
        )

    def read(self, field: Union[Field[T], Constant[T]]) -> NDArray[T]:
        """The box. A kernel gets it with the stencil's reach all round."""
        return self._raw.read(self._id_of(field, (Field, Constant)))

    def write(self, field: Field[T]) -> NDArray[T]:
        """The box. A kernel must set all of it, for every field."""
        return self._raw.write(self._id_of(field, Field))

    def update(self, record: Record[T]) -> NDArray[T]:
        """The owned cells, to change in place."""
        return self._raw.update(self._id_of(record, Record))

    def nodes(self, network: Network[T]) -> list[Node[T]]:
        """Those in the box."""
        found = self._raw.nodes(self._id_of(network, Network))
        return [Node(self, network, number, tuple(cell)) for number, cell in found]

    def _id_of(self, cells: _Cells, kind: Union[type, tuple[type, ...]]) -> int:
        _require(cells, kind)
        if cells.stencil is not self._stencil:
            raise ValueError(f"that handle is not one of stencil '{self._stencil.name}'")
        return cells.number


class Stencil:
    """A grid of two or three dimensions, whose cells depend on those at most `reach` away.

    Every worker declares it and its fields alike, outside all loops, and makes the same calls.
    """

    def __init__(
        self,
        job: Job,
        name: str,
        extents: Sequence[int],
        reach: int,
        *,
        cell_time_ns: float = 4,
        exchange_every: Optional[int] = None,
        # Threads share a machine's cells with no exchanges, but take turns at the interpreter lock.
        # Turn them on for a kernel that runs without it. See journal/stencil-in-python.md.
        threads: bool = False,
        access: Access = Access.OPEN,
        periodic: Periodic = False,
    ):
        self.name = name
        self.bounds: Box = tuple(slice(0, extent) for extent in extents)
        self._worker = job._worker
        self._worker.rank()  # refuses a job that has not been entered
        self._core = _core.Stencil(
            self._worker,
            name,
            extents,
            reach,
            cell_time_ns,
            exchange_every,
            threads,
            Access(access),
            np.atleast_1d(periodic).tolist(),
        )

    def field(self, dtype: Element[T], name: str = "") -> Field[T]:
        return Field(*self._declare(_STEPPED, dtype, name))

    def record(self, dtype: Element[T], name: str = "") -> Record[T]:
        return Record(*self._declare(_RECORD, dtype, name))

    def _declare(
        self, kind: int, dtype: Element[T], name: str
    ) -> tuple[str, int, np.dtype[T], Box, Stencil, int]:
        plain = plain_dtype(dtype)
        number = self._core.add_field(kind, np.zeros((), plain), None, name)
        array = self._core.declare_as_array(number, plain)
        return name or f"{self.name}_{number}", array, plain, self.bounds, self, number

    def constant(
        self,
        dtype: Element[T],
        load: Callable[[Box], ArrayLike],
        outside: Optional[ArrayLike] = None,
    ) -> Constant[T]:
        """`load` returns the values of a box, always the same. `outside` is beyond the grid."""
        plain = plain_dtype(dtype)

        def fill(raw: _core.Slice) -> None:
            raw.write(number)[...] = convert(load(raw.box()), plain)

        beyond = np.zeros((), plain) if outside is None else convert(outside, plain).reshape(())
        number = self._core.add_field(_CONSTANT, beyond, fill, "")
        return Constant(self, number, plain)

    def network(
        self,
        dtype: Element[T],
        name: str,
        cells: Sequence[Sequence[int]],
        links: Sequence[tuple[int, int, int]] = (),
    ) -> Network[T]:
        """A node on each of the cells. A link is two nodes' numbers, from and to, and a delay."""
        plain = plain_dtype(dtype)
        return Network(self, self._core.add_network(name, plain, cells, links), plain)

    def own(self, step: Step) -> Slice:
        """The cells that this worker holds now, to set or to read in place. They may be none."""
        return Slice(self, self._core.own(step._id))

    def advance(
        self,
        steps: int,
        kernel: Callable[[Slice], object],
        *,
        rests: Optional[Callable[[Slice], Union[bool, np.bool_]]] = None,
        prepare: Optional[Callable[[Box, int, int], Optional[Iterable[Box]]]] = None,
        watches: Optional[Callable[[int], Union[bool, np.bool_]]] = None,
        watch: Optional[Callable[[Slice], object]] = None,
        settle: Optional[Callable[[Step], object]] = None,
    ) -> None:
        """Takes so many steps. Call it where a loop of the job could stand."""

        def sliced(rule: Callable[[Slice], object]) -> Callable[[_core.Slice], Any]:
            return lambda raw: rule(Slice(self, raw))

        def judged(rule: Callable[[Any], object]) -> Callable[[Any], bool]:
            return lambda argument: bool(rule(argument))

        def stepped(rule: Callable[[Step], object]) -> Callable[[int, int], object]:
            return lambda step, number: rule(Step(self._worker, step, number))

        def stirred(cells: Box, first: int, end: int) -> list[Corners]:
            boxes = prepare(cells, first, end) if prepare else None
            return [corners_of(box, self.bounds, self.name) for box in boxes or ()]

        caller = sys._getframe(1)
        self._core.advance(
            steps,
            sliced(kernel),
            judged(sliced(rests)) if rests else None,
            stirred if prepare else None,
            judged(watches) if watches else None,
            sliced(watch) if watch else None,
            stepped(settle) if settle else None,
            caller.f_code.co_filename,
            caller.f_lineno,
            LoopGuard(self._worker, caller, steps),
        )

    def keep(self, step: Step) -> None:
        """Keeps one copy of all fields and records."""
        self._core.keep(step._id)

    def revert(self, step: Step) -> None:
        """Goes back to the kept copy. It ends the slices that own() has given."""
        self._core.revert(step._id)
