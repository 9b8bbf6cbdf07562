"""Follows the `for` statement that runs a loop, of which an iterator learns next to nothing."""

from __future__ import annotations

import inspect
import os
import sys
import warnings
from types import CodeType, FrameType
from typing import Iterator, Optional

from polder import _core
from polder.bytecode import code_of, doing, name_of_result
from polder.containers import Containers
from polder.statement import ForStatement, statement_at

# As in polder/core.hpp.
_BREAK, _JUMP, _JUMP_BY_STATES, _BREAK_AFTER_CALLS = range(1, 5)

# Each has a count or a place of its own, which a rollback loses.
_COUNTING_WRAPPERS = {"enumerate", "zip", "islice"}

_GATHERING_CALLS = {
    "sum",
    "fsum",
    "list",
    "tuple",
    "set",
    "dict",
    "sorted",
    "max",
    "min",
    "fromiter",
}

_REMEDY = (
    "Keep what outlives a superstep in a state, a list or an array of the job, and count with "
    "step.number. If no result depends on a variable, start its name with `_`"
)


class LoopGuard:
    """_core.Loop calls it, from the frame that is using the iterator."""

    def __init__(self, worker: _core.Worker, maker: FrameType, count: int):
        self._worker = worker
        self._count = count
        self._maker: Optional[FrameType] = maker
        self._made_at = (maker.f_code, maker.f_lasti)
        self._is_direct = doing(maker) == "GET_ITER"
        # The statements that have asked for the present superstep. A generator's frame is not
        # kept, or closing the generator would not drop what that holds.
        self._wrappers: dict[CodeType, ForStatement] = {}
        self._consumer: Optional[tuple[FrameType, ForStatement]] = None
        self._containers: Optional[tuple[Containers, Containers]] = None

    def advancing(self) -> bool:
        """Returns whether it must hear of each further superstep, and of each call of Polder."""
        caller = sys._getframe(1)
        self.forget()
        for frame, statement in _statements_from(caller):
            if _is_generator(frame):
                self._wrappers[frame.f_code] = statement
            else:
                self._consumer = frame, statement
        maker, self._maker = self._maker, None
        self._is_direct &= maker is caller and not _is_generator(caller)
        return not self._is_direct

    def opened(self, number: Optional[int]) -> None:
        """With the first superstep that the loop yields. Only a rollback leaves any out."""
        if not (self._consumer or self._wrappers) or self._count == 0:
            return
        frame, statement = self._consumer or [*_statements_from(sys._getframe(1))][-1]
        if number is None and self._worker.may_lack_exit():
            self._refuse_unknown_exit(sys._getframe(1))
        if number is not None and (
            self._worker.is_short_of_room() or self._worker.is_shown_other_cells()
        ):
            self._containers = statement.containers(frame)
        gathered = _gathered(frame)
        if self._is_direct and not statement.suspects and not gathered:
            return
        within = [f"`{name}`" for name in statement.lost(frame, within=True)]
        after = [f"`{name}`" for name in statement.lost(frame, within=False)]
        within += self._counting_wrappers(statement) + gathered
        after += gathered
        lost = after if number is None else within if number > 0 else []
        file, line = frame.f_code.co_filename, frame.f_lineno
        if lost and "POLDER_CHECK" not in os.environ:  # which shows what comes of it
            self._worker.fail(
                f"the program has hidden state: the loop at {os.path.basename(file)}:{line} "
                f"changes {' and '.join(lost)}, which the rollback has lost. {_REMEDY}"
            )
        if (within or after) and self._worker.rank() == 0:
            names = " and ".join(sorted({*within, *after}))
            text = (
                f"this loop changes {names}, so a crash or a resume would fail the job. {_REMEDY}"
            )
            registry = frame.f_globals.setdefault("__warningregistry__", {})
            warnings.warn_explicit(text, RuntimeWarning, file, line, registry=registry)

    def has_been_left(self) -> bool:
        """Although something holds the iterator."""
        if not self._consumer:
            return False
        frame, statement = self._consumer
        for running in sys._current_frames().values():
            while running is not frame and running.f_back:
                running = running.f_back
            if running is frame:
                return not statement.holds(frame.f_lasti)
        return True

    def has_returned(self) -> bool:
        """Otherwise none can tell whether it was left by `break`, or by an exception."""
        assert self._consumer
        frame, statement = self._consumer
        return doing(frame).startswith("RETURN_") and statement.holds(frame.f_lasti)

    def forget(self) -> None:
        self._wrappers.clear()
        self._consumer = None

    def ending(self, is_closing_generator: bool) -> Optional[int]:
        """When the iterator is dropped in a superstep. None if an exception may have done that."""
        if not (self._consumer or self._wrappers):
            return None if is_closing_generator else _JUMP
        frame = sys._getframe(1)
        while frame.f_back and doing(frame) in ("YIELD_VALUE", "RESUME"):
            frame = frame.f_back  # a generator is closed by what happens further out
        statement = self._wrappers.get(frame.f_code)
        if self._consumer and frame is self._consumer[0]:
            statement = self._consumer[1]
        if statement and doing(frame) in ("POP_TOP", "FOR_ITER") and statement.holds(frame.f_lasti):
            if doing(frame) == "FOR_ITER":  # a wrapper has run out, before the body began
                return _BREAK
            return self._way_of_leaving(statement, frame)
        return None

    def _way_of_leaving(self, statement: ForStatement, frame: FrameType) -> int:
        """Bytecode does not tell a store into a view from one into another array. So where that
        decides what is kept, those arrays are compared with how the loop found them."""
        early = late = None
        if self._containers:
            early, late = self._containers
            early.forget_unchanged()
            late.forget_unchanged()
        elif self._worker.is_short_of_room():  # which its own inner loops have used up
            early, late = statement.containers(frame) or (None, None)
        for containers in filter(None, (early, late)):
            statement.forget_scratch(containers, frame)
        if early:
            if self._worker.is_shown_other_cells():
                early.put_back()  # the first execution had left them as they were
            return _JUMP
        is_plain = statement.is_plain_break(frame.f_lasti) and not statement.stores_on_leaving
        if late or not is_plain or statement.stores_results(frame):
            return _JUMP if statement.leaves_by_earlier_values(frame) else _JUMP_BY_STATES
        return _BREAK_AFTER_CALLS if statement.may_store(frame) else _BREAK

    def _refuse_unknown_exit(self, caller: FrameType) -> None:
        for frame, statement in _statements_from(caller):
            if statement.exit_may_matter(frame):
                self._worker.fail(
                    "this save is an earlier release's, and does not tell whether the loop at "
                    f"{os.path.basename(frame.f_code.co_filename)}:{frame.f_lineno} ran out or was "
                    "left early. Finish the job with that release. Or leave that loop by a plain "
                    "`break`, write its outcome into the program, start with `_` the names that it "
                    "stores and no result needs, and resume with --accept-changed-program"
                )

    def _counting_wrappers(self, statement: ForStatement) -> list[str]:
        if self._is_direct:
            return []
        maker = code_of(self._made_at[0])
        names = maker.names_on_line_of(maker.place(self._made_at[1]))
        names |= statement.code.names_on_line_of(statement.head)
        return [f"the place of {name}()" for name in sorted(names & _COUNTING_WRAPPERS)]


def _statements_from(frame: Optional[FrameType]) -> Iterator[tuple[FrameType, ForStatement]]:
    """Those that are asking for a value, from the inside out, up to one outside a generator."""
    while frame:
        if doing(frame) == "FOR_ITER":
            yield frame, statement_at(frame.f_code, frame.f_lasti)
            if not _is_generator(frame):
                return
        frame = frame.f_back


def _gathered(frame: FrameType) -> list[str]:
    """What a comprehension or the like collects from all supersteps, if the program uses it."""
    kind, caller = frame.f_code.co_name, frame.f_back
    if not kind.endswith(("comp>", "<genexpr>")) or name_of_result(frame).startswith("_"):
        return []
    if kind != "<genexpr>":
        return ["the value of its comprehension"]
    code = code_of(caller.f_code) if caller else None
    names = code.names_on_line_of(code.place(caller.f_lasti)) if code and caller else set()
    return [f"the value of {name}()" for name in sorted(names & _GATHERING_CALLS)]


def _is_generator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR)
