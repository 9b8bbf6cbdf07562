"""Loops, and what a program may do in them."""

from __future__ import annotations

import functools
import io
import sys
from typing import Any, Callable, Iterator, NoReturn, Optional, Union, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from polder import _core
from polder.handles import Array, Box, Boxes, Handle, List, Mailbox, Point, State
from polder.handles import Corners, Extents, HeldArray, extents_of, is_box, layout_of
from polder.values import T, unmasked, without_masked_cells
from polder.loop_guard import LoopGuard

# As in polder/core.hpp.
_PUT, _ADD, _MIN, _MAX = range(4)
_READ, _WRITE, _OVERWRITE, _UPDATE = range(4)

Cells = Union[Point, Boxes, ArrayLike]
Reduction = Callable[[int, int, int, NDArray[Any]], None]
Changed = Union[None, Boxes, list[Boxes]]  # None is the whole tile


def _corners_of(array: Array[T], boxes: Union[Boxes, list[Boxes]]) -> list[Corners]:
    return [array._corners(box) for box in (boxes if isinstance(boxes, list) else [boxes])]


class Loop:
    """What a `for` statement runs over. `break` and `return` pass the boundary."""

    def __init__(self, worker: _core.Worker, level: int, count: Optional[int]):
        self._worker = worker
        self._level = level
        self._count = -1 if count is None else max(count, 0)

    def __iter__(self) -> Iterator[Step]:
        caller = sys._getframe(1)
        make_step = functools.partial(Step, self._worker)
        file, line = caller.f_code.co_filename, caller.f_lineno
        guard = LoopGuard(self._worker, caller, self._count)
        return _core.Loop(self._worker, self._level, self._count, file, line, make_step, guard)


class Group:
    """The group that holds this worker at one level. Level 0 is the job."""

    def __init__(self, worker: _core.Worker, level: int):
        self._worker = worker
        self.level = level
        self.size = worker.group_size(level)
        self.count = worker.group_size(0) // self.size
        self.index, self.member = divmod(worker.rank(), self.size)
        self.first_rank = self.index * self.size

    def supersteps(self, count: Optional[int] = None) -> Loop:
        """A loop of `count` supersteps, or until `break`."""
        return Loop(self._worker, self.level, count)

    def once(self) -> Loop:
        return self.supersteps(1)


class Scope:
    """What a program may do anywhere: ask who it is, read, and print."""

    __slots__ = ("_worker", "_id")
    _worker: _core.Worker
    _id: int

    @property
    def rank(self) -> int:
        return self._worker.rank()

    @property
    def ranks(self) -> int:
        return self._worker.group_size(0)

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self._worker.shape())

    @property
    def pod(self) -> Group:
        return self.group(len(self.shape) - 1)

    def group(self, level: int) -> Group:
        return Group(self._worker, level)

    def tile(self, array: Array[T], rank: Optional[int] = None) -> Box:
        """The cells that this worker owns, or that `rank` does."""
        return self._worker.tile(array.id, self.rank if rank is None else rank)

    def owner(self, array: Array[T], point: Point) -> int:
        indices, shape = array._points(point)
        if shape:
            raise IndexError("owner() takes one point")
        return self._worker.owner(array.id, indices.ravel().tolist())

    @overload
    def get(self, source: State[T]) -> T:
        ...

    @overload
    def get(self, source: List[T]) -> NDArray[T]:
        ...

    @overload
    def get(self, source: Array[T], where: Point) -> T:
        ...

    @overload
    def get(self, source: Array[T], where: Union[Boxes, NDArray[Any], list[Any]]) -> NDArray[T]:
        ...

    def get(self, source: Handle[T], where: Any = None) -> Any:
        """A copy of private state, or of an open array at a point, a box, points or a mask."""
        if not isinstance(source, Array):
            _require(source, (State, List))
            values = np.frombuffer(self._worker.get_state(self._id, source.id), source.dtype)
            return values[0] if isinstance(source, State) else values
        if where is None:
            raise TypeError(f"say which cells of array '{source.name}' to get")
        if is_box(where):
            corners = source._corners(where)
            out = np.empty(extents_of(corners), source.dtype)
            self._worker.read_box(self._id, source.id, corners, out)
            return out
        points, shape = source._points(where)
        out = np.empty(shape, source.dtype)
        self._worker.gather(self._id, source.id, points, out)
        return out[()]

    def receive(self, mailbox: Mailbox[T]) -> tuple[NDArray[np.int32], NDArray[T]]:
        """Takes the senders and the values of all delivered messages, by sender and sequence."""
        runs = self.receive_runs(mailbox)
        senders = np.repeat(np.array(list(runs), np.int32), [len(run) for run in runs.values()])
        return senders, np.concatenate(
            [np.empty(0, mailbox.dtype), *runs.values()], dtype=mailbox.dtype
        )

    def receive_runs(self, mailbox: Mailbox[T]) -> dict[int, NDArray[T]]:
        """The same, as one array for each rank that has sent any. Many messages cost far less."""
        _require(mailbox, Mailbox)
        runs = self._worker.receive(self._id, mailbox.id)
        return {sender: data.view(mailbox.dtype) for sender, data in runs}

    def observe(self, look: Callable[[], ArrayLike]) -> Any:
        """What `look` returns, as a NumPy scalar or array. A replay gets it back with no call."""

        def look_once() -> NDArray[np.uint8]:
            file = io.BytesIO()
            np.save(file, unmasked(look()), allow_pickle=False)
            return np.frombuffer(file.getbuffer(), np.uint8)

        return np.load(io.BytesIO(self._worker.observe(self._id, look_once)))[()]

    def print(self, *words: object) -> None:
        """Prints a line once, at the job's next boundary, in order of rank."""
        self._worker.print(self._id, " ".join(map(str, words)))

    def asked_to_finish(self) -> bool:
        """Whether `polder stop --finish` was given. Ask on one rank, and broadcast the answer."""
        return self._worker.asked_to_finish(self._id)

    def show_progress(self, now: float, end: float, unit: str, start: float = 0) -> None:
        """Tells the status how far the job has come, in a unit such as "s simulated"."""
        self._worker.show_progress(now, end, unit, start)

    def fail(self, message: str) -> NoReturn:
        """Ends the whole job with this message."""
        self._worker.fail(message)


class Step(Scope):
    """One superstep. `number` counts those of its loop, from 0."""

    __slots__ = ("number",)

    def __init__(self, worker: _core.Worker, step: int, number: int):
        self._worker = worker
        self._id = step
        self.number = number

    def __reduce__(self) -> tuple[Any, ...]:
        """For a variable that holds one of an earlier superstep. No later one gets that id."""
        return Step, (self._worker, 2**63, self.number)

    def end_loop(self) -> None:
        """Makes this superstep its loop's last. The body goes on. All members must call it."""
        self._worker.end_loop(self._id)

    def read(self, array: Array[T]) -> NDArray[T]:
        """This worker's tile with its halo around it, read-only."""
        return self._view(array, _READ, None)

    def write(self, array: Array[T], boxes: Changed = None) -> NDArray[T]:
        """The tile, with its values. Changes, within `boxes` if given, show after the boundary."""
        return self._view(array, _WRITE, boxes)

    def overwrite(self, array: Array[T], boxes: Changed = None) -> NDArray[T]:
        """As write(), with no copy. The program must set every cell, or all of `boxes`."""
        return self._view(array, _OVERWRITE, boxes)

    def update(self, array: Array[T], boxes: Changed = None) -> NDArray[T]:
        """The tile, to be changed in place."""
        return self._view(array, _UPDATE, boxes)

    def put(self, array: Array[T], where: Cells, values: ArrayLike) -> None:
        """Writes to a point, a box or an array of points, at the next boundary of that level."""
        self._apply(array, _PUT, where, values)

    def add(self, array: Array[T], where: Cells, values: ArrayLike) -> None:
        self._apply(array, _ADD, where, values)

    def min_at(self, array: Array[T], where: Cells, values: ArrayLike) -> None:
        self._apply(array, _MIN, where, values)

    def max_at(self, array: Array[T], where: Cells, values: ArrayLike) -> None:
        self._apply(array, _MAX, where, values)

    def set(self, state: Union[State[T], List[T]], values: ArrayLike) -> None:
        self._worker.set_state(self._id, state.id, _contents(state, values), False)

    def append(self, state: List[T], values: ArrayLike) -> None:
        _require(state, List)
        self._worker.set_state(self._id, state.id, state._values(values), True)

    def sum(self, result: State[T], values: ArrayLike) -> None:
        """This superstep's boundary sets `result` to the exact sum of all members' values."""
        self._reduce(self._worker.reduce, result, _ADD, values)

    def min(self, result: State[T], values: ArrayLike) -> None:
        self._reduce(self._worker.reduce, result, _MIN, values)

    def max(self, result: State[T], values: ArrayLike) -> None:
        self._reduce(self._worker.reduce, result, _MAX, values)

    def sum_each(self, result: List[T], values: ArrayLike) -> None:
        """Element by element. Every call gives as many values as `result` will hold."""
        self._reduce_each(result, _ADD, values)

    def min_each(self, result: List[T], values: ArrayLike) -> None:
        self._reduce_each(result, _MIN, values)

    def max_each(self, result: List[T], values: ArrayLike) -> None:
        self._reduce_each(result, _MAX, values)

    def sum_before(self, result: State[T], values: ArrayLike) -> None:
        """A scan: each member gets the result for the members of lower rank."""
        self._reduce(self._worker.reduce_before, result, _ADD, values)

    def min_before(self, result: State[T], values: ArrayLike) -> None:
        self._reduce(self._worker.reduce_before, result, _MIN, values)

    def max_before(self, result: State[T], values: ArrayLike) -> None:
        self._reduce(self._worker.reduce_before, result, _MAX, values)

    def arg_min(self, result: State[np.int64], values: ArrayLike, first: int) -> None:
        """The place of the least of all members' values. This call's count from `first`."""
        self._find_place(result, _MIN, values, first)

    def arg_max(self, result: State[np.int64], values: ArrayLike, first: int) -> None:
        self._find_place(result, _MAX, values, first)

    def fetch(self, result: List[T], array: Array[T], points: ArrayLike) -> None:
        """A collective read, even of a closed array: the values that follow this boundary."""
        _require(result, List)
        _require(array, Array)
        if result.dtype != array.dtype:
            raise TypeError(f"a fetch from array '{array.name}' needs a list of {array.dtype}")
        self._worker.fetch(self._id, result.id, array.id, array._points(points)[0])

    def all_gather(self, result: List[T], values: ArrayLike) -> None:
        _require(result, List)
        self._worker.all_gather(self._id, result.id, result._values(values))

    def broadcast(self, result: Union[State[T], List[T]], values: ArrayLike, root: int) -> None:
        self._worker.broadcast(self._id, result.id, _contents(result, values), root)

    def send(self, mailbox: Mailbox[T], rank: int, values: ArrayLike) -> None:
        """Sends each value as a message."""
        _require(mailbox, Mailbox)
        self._worker.send(self._id, mailbox.id, rank, mailbox._values(values))

    def relayout(self, array: Array[T], layout: Union[Extents, Callable[[int], Extents]]) -> None:
        """Gives the array other cuts at this boundary. `layout` may be a function of the pod."""
        _require(array, Array)
        self._worker.relayout(
            self._id, array.id, lambda pod: layout_of(layout(pod) if callable(layout) else layout)
        )

    def arrive(self) -> None:
        """The first half of this superstep's boundary."""
        self._worker.arrive(self._id)

    def arrive_with(self, array: Array[T], boxes: Union[Boxes, list[Boxes]]) -> None:
        """As arrive(), but this level's transfers copy only these cells of this worker's tile."""
        _require(array, Array)
        self._worker.arrive_with(self._id, array.id, _corners_of(array, boxes))

    def wait(self) -> None:
        """The second half, or without arrive() the whole boundary."""
        self._worker.wait(self._id)

    def _view(self, array: Array[T], mode: int, boxes: Changed) -> NDArray[T]:
        _require(array, Array)
        if isinstance(array, HeldArray):
            raise TypeError(f"a view of field '{array.name}' comes from its stencil's own()")
        corners = None if boxes is None else _corners_of(array, boxes)
        return self._worker.view(self._id, array.id, array.dtype, mode, corners)

    def _apply(self, array: Array[T], operation: int, where: Any, values: ArrayLike) -> None:
        _require(array, Array)
        values = array._values(values, may_wrap=operation == _ADD)
        if is_box(where):
            corners = array._corners(where)
            cells = _spread(values, extents_of(corners))
            self._worker.write_box(self._id, array.id, operation, corners, cells)
        else:
            points, shape = array._points(where)
            cells = _spread(values, shape)
            self._worker.scatter(self._id, array.id, operation, points, cells)

    def _reduce(self, call: Reduction, result: State[T], operation: int, values: ArrayLike) -> None:
        if isinstance(result, (Array, List)):
            raise TypeError(
                "a reduction gives one value, in a State. To reduce element by element, use "
                "sum_each, min_each or max_each on a list"
            )
        _require(result, State)
        values = result._values(without_masked_cells(values), may_wrap=operation == _ADD)
        call(self._id, result.id, operation, values)

    def _reduce_each(self, result: List[T], operation: int, values: ArrayLike) -> None:
        _require(result, List)
        row = result._values(values, may_wrap=operation == _ADD)
        self._worker.reduce_each(self._id, result.id, operation, row)

    def _find_place(
        self, result: State[np.int64], operation: int, values: ArrayLike, first: int
    ) -> None:
        _require(result, State)
        given = np.asarray(unmasked(values))
        numbers = np.ascontiguousarray(given, given.dtype.newbyteorder("="))
        self._worker.find_place(self._id, result.id, operation, numbers, first)


def _require(handle: object, kind: Union[type, tuple[type, ...]]) -> None:
    """Each kind of handle is numbered by itself, so a wrong one would name something else."""
    if not isinstance(handle, kind):
        names = " or ".join(each.__name__ for each in (kind if isinstance(kind, tuple) else [kind]))
        raise TypeError(f"expected a handle of type {names}, not {type(handle).__name__}")


def _contents(state: Union[State[T], List[T]], values: ArrayLike) -> NDArray[T]:
    _require(state, (State, List))
    contents = state._values(values)
    if contents.size != 1 and isinstance(state, State):
        raise ValueError(f"state '{state.name}' holds one value, not {contents.size}: use a list")
    return contents


def _spread(values: NDArray[T], shape: tuple[int, ...]) -> NDArray[T]:
    return values if values.shape == shape else np.full(shape, values, values.dtype)
