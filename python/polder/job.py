"""A worker's part in the job, and its declarations."""

from __future__ import annotations

import faulthandler
import os
import signal
import traceback
from types import TracebackType
from typing import Callable, NoReturn, Optional, Sequence, Union, cast

import numpy as np
from numpy.typing import ArrayLike

from polder import _core
from polder.handles import Access, Array, Extents, List, Mailbox, Part, State
from polder.handles import Element, layout_of, plain_dtype
from polder.values import T, convert
from polder.scope import Loop, Scope, _require

Path = Union[str, "os.PathLike[str]"]
# One width all round, or for each dimension one width or a pair (before, after).
Halo = Union[int, Sequence[Union[int, tuple[int, int]]]]
# Whether the halo shows the other end of the array: in all dimensions, or for each.
Periodic = Union[bool, Sequence[bool]]


class _NotJoined:
    """Without `with`, nothing would pass the last boundary or report an exception."""

    def __getattr__(self, name: str) -> NoReturn:
        raise _core.Error("a Job must be entered first: `with polder.Job() as job:`")


class Job(Scope):
    """Use it as `with polder.Job() as job:`. Run by itself, a program is the only worker.

    Declarations come outside all loops, and every worker makes the same ones in the same order.
    """

    def __init__(self) -> None:
        self._worker = cast(_core.Worker, _NotJoined())
        self._id = 0

    def __enter__(self) -> Job:
        self._worker = _core.Worker()
        if not faulthandler.is_enabled():  # Python's part of the stacks in docs/debugging.md
            faulthandler.enable(2, all_threads=False)
        faulthandler.register(signal.SIGURG, 2, all_threads=False, chain=True)
        return self

    def __exit__(
        self, kind: Optional[type], error: Optional[BaseException], trace: Optional[TracebackType]
    ) -> None:
        """Passes the job's last boundary, or ends the job with the exception's traceback."""
        if error is None or (isinstance(error, SystemExit) and error.code in (None, 0)):
            self._worker.finish()
            return
        text = "".join(traceback.format_exception(error)).rstrip()
        # This says nothing if a misuse has been reported.
        self._worker.report_error("uncaught exception\n" + text.encode(errors="replace").decode())
        if not isinstance(error, _core.Error):  # for which Python shows where it came from
            raise SystemExit(1)

    def supersteps(self, count: Optional[int] = None) -> Loop:
        """A loop of the whole job: `count` supersteps, or until `break`."""
        return self.group(0).supersteps(count)

    def once(self) -> Loop:
        return self.supersteps(1)

    def array(
        self,
        name: str,
        extents: Extents,
        dtype: Element[T],
        halo: Halo = 0,
        access: Access = Access.OPEN,
        periodic: Periodic = False,
    ) -> Array[T]:
        """An array shared by all workers."""
        return self._array(name, False, [extents], dtype, halo, access, periodic)

    def pod_array(
        self,
        name: str,
        extents: Union[Extents, Callable[[int], Extents]],
        dtype: Element[T],
        halo: Halo = 0,
        access: Access = Access.OPEN,
        periodic: Periodic = False,
    ) -> Array[T]:
        """An array of which each pod has its own copy. `extents` may be a function of the pod."""
        layouts = [extents(pod) if callable(extents) else extents for pod in range(self.pod.count)]
        return self._array(name, True, layouts, dtype, halo, access, periodic)

    def transfer(self, level: int, source: Part, target: Part) -> None:
        """Copies one box to another at every boundary of `level`."""
        self._worker.declare_transfer(level, source.end, target.end)

    def ghosts(self, name: str, array: Array[T], points: ArrayLike) -> List[T]:
        """A list that holds this worker's `points` as a halo would. Runs a superstep of the job."""
        _require(array, Array)
        number = self._worker.declare_ghosts(name, array.id, array._points(points)[0])
        return List(name, number, array.dtype)

    def state(self, name: str, dtype: Element[T], initial: Optional[ArrayLike] = None) -> State[T]:
        plain = plain_dtype(dtype)
        value = np.zeros((), plain) if initial is None else convert(initial, plain).reshape(())
        return State(name, self._worker.declare_state(name, value), plain)

    def list(self, name: str, dtype: Element[T]) -> List[T]:
        plain = plain_dtype(dtype)
        return List(name, self._worker.declare_state(name, np.empty(0, plain)), plain)

    def mailbox(self, name: str, dtype: Element[T], access: Access = Access.OPEN) -> Mailbox[T]:
        plain = plain_dtype(dtype)
        return Mailbox(name, self._worker.declare_mailbox(name, plain, Access(access)), plain)

    def input(self, path: Path) -> None:
        """Declares a file or folder that must be the same on all workers and after a restart."""
        self._worker.declare_input(os.fspath(path))

    def publish(self, path: Path) -> None:
        """Tells `--collect` that a static tool has just written this file or folder."""
        self._worker.publish(os.fsencode(path))

    def _array(
        self,
        name: str,
        per_pod: bool,
        extents: Sequence[Extents],
        dtype: Element[T],
        halo: Halo,
        access: Access,
        periodic: Periodic,
    ) -> Array[T]:
        plain = plain_dtype(dtype)
        layouts = [layout_of(each) for each in extents]
        number = self._worker.declare_array(
            name,
            plain,
            per_pod,
            layouts,
            _halo(halo),
            np.atleast_1d(periodic).tolist(),
            Access(access),
        )
        return Array(name, number, plain, self._worker.bounds(number))


def _halo(halo: Halo) -> tuple[list[int], list[int]]:
    widths = halo if isinstance(halo, Sequence) else [halo]
    pairs = [width if isinstance(width, Sequence) else (width, width) for width in widths]
    return [before for before, _ in pairs], [after for _, after in pairs]
