"""Follows the `for` statement that runs a loop, of which an iterator learns next to nothing."""

from __future__ import annotations

import inspect
import os
import sys
import warnings
from types import CodeType, FrameType
from typing import Any, Iterator, NoReturn, Optional

from polder import _core, old_saves
from polder.paths import Paths
from polder.scratch import Scratch
from polder.statement import ForStatement, code_of, doing, name_of_result, statement_at

# As in polder/core.hpp.
_BREAK, _JUMP = 1, 2

# Each has a count or a place of its own, which a rollback loses.
_COUNTING_WRAPPERS = {"enumerate", "zip", "islice"}

_GATHERING_CALLS = set("sum fsum list tuple set dict sorted max min fromiter".split())

_REMEDY = (
    "Keep what outlives a superstep in a state, a list or an array of the job, and count with "
    "step.number. If no result depends on it, keep it in a variable whose name starts with `_`, "
    "or list the attribute in its class's `__unsaved__`"
)


_WARNED: dict[Any, Any] = {}


class LoopGuard:
    """_core.Loop calls it, from the frame that is using the iterator."""

    def __init__(self, worker: _core.Worker, maker: FrameType, count: int):
        self.worker = worker
        self.scratch: Optional[Scratch] = None
        self._count = count
        self._maker: Optional[FrameType] = maker
        self._made_at = (maker.f_code, maker.f_lasti)
        self._file, self._line = maker.f_code.co_filename, maker.f_lineno
        self._is_direct = doing(maker) == "GET_ITER"
        # The statements that have asked for the present superstep. A generator's frame is not
        # kept, or closing the generator would not drop what that holds.
        self._wrappers: dict[CodeType, ForStatement] = {}
        self._consumer: Optional[tuple[FrameType, ForStatement]] = None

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

    def opened(self, number: Optional[int]) -> bool:
        """With the first superstep that the loop yields. Only a rollback leaves any out. Returns
        whether a superstep may leave it otherwise than by a plain `break`."""
        if not (self._consumer or self._wrappers) or self._count == 0:
            return True
        frame, statement = self._consumer or [*_statements_from(sys._getframe(1))][-1]
        gathered = _gathered(frame)
        if self._is_direct and not gathered:
            self.scratch = Scratch(frame, statement.spent_variables)
            return statement.may_jump
        within = self._counting_wrappers(statement) + gathered
        if lost := gathered if number is None else within if number > 0 else []:
            self.refuse(" and ".join(lost) + ", which no save holds")
        if within:
            self.warn(" and ".join(within))
        return any(each.may_jump or each.returns for each in (statement, *self._wrappers.values()))

    def warn(self, what: str) -> None:
        if self.worker.rank() == 0:
            text = f"this loop changes {what}, so a crash or a resume would fail the job. {_REMEDY}"
            warnings.warn_explicit(text, RuntimeWarning, self._file, self._line, registry=_WARNED)

    def warn_of_slowness(self, survey: _core.Survey) -> None:
        text = (
            "most of the time goes to looking for changes in variables, such as "
            f"{Paths(survey).largest()}. Keep scratch and constant data in variables whose names "
            "start with `_`, or set an array's flags.writeable to False"
        )
        warnings.warn_explicit(text, RuntimeWarning, self._file, self._line, registry=_WARNED)

    def refuse(self, what: str) -> NoReturn:
        self.worker.fail(f"the program has hidden state: {self._name} changes {what}. {_REMEDY}")

    def refuse_unsaved_stores(self, is_open: bool) -> None:
        for frame, statement in _statements_from(sys._getframe(1)) if self._count != 0 else ():
            self._refuse_old_save(old_saves.stored_by(statement, frame, not is_open))

    def refuse_unsaved_changes(self, opened: _core.Survey, now: _core.Survey) -> None:
        self._refuse_old_save(old_saves.changed_between(opened, now))

    def _refuse_old_save(self, names: list[str]) -> None:
        if names:
            self.worker.fail(
                f"this job was saved by a release that kept no variables, and {self._name} may "
                f"have changed {' and '.join(names)} by then. If no result depends on that, "
                "resume with --accept-incomplete-save. Otherwise start the job anew"
            )

    @property
    def _name(self) -> str:
        return f"the loop at {os.path.basename(self._file)}:{self._line}"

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
            return _BREAK if statement.is_plain_break(frame.f_lasti) else _JUMP
        return None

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
