"""Follows the `for` statement that runs a loop, of which an iterator learns next to nothing."""

from __future__ import annotations

import os
import sys
import warnings
from types import CodeType, FrameType
from typing import Any, Iterator, NoReturn, Optional

from polder import _core, consumers, old_saves
from polder.consumers import is_generator
from polder.paths import Paths
from polder.scratch import Scratch
from polder.statement import ForStatement, doing, statement_at

# As in polder/core.hpp.
_BREAK, _JUMP = 1, 2

_HELD_BY_NONE = ", which no save holds"
_REMEDY = (
    "Keep what outlives a superstep in a state, a list or an array of the job, take supersteps "
    "with a `for` statement, gather values with append(), and count with "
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
        self._statements: list[ForStatement] = []
        self.unsaved = ""  # what has turned out, since the loop opened, to be lost in any rollback
        self._maker = id(maker)
        self._asker: Optional[tuple[CodeType, int]] = None  # the line that took the first superstep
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
            if is_generator(frame):
                self._wrappers[frame.f_code] = statement
            else:
                self._consumer = frame, statement
            statement.runs_supersteps = True
        self._is_direct &= self._maker == id(caller) and not is_generator(caller)
        if not self._is_direct and not self.unsaved:
            outermost = consumers.askers(caller)[-1]
            asker = outermost.f_code, outermost.f_lineno
            self._asker = self._asker or asker
            if self._asker != asker:
                what = "which of several lines takes its next superstep"
                self.warn(what)
                self.unsaved = what + _HELD_BY_NONE
        return not self._is_direct

    def opened(self, number: Optional[int]) -> bool:
        """With the first superstep that the loop yields. Only a rollback leaves any out. Returns
        whether a superstep may leave it otherwise than by a plain `break`."""
        if self._count == 0:
            return True
        hidden = consumers.hidden_in(self, sys._getframe(1), self._is_direct, number != 0)
        if lost := hidden.for_good if number is None else hidden.all if number > 0 else []:
            self.refuse(" and ".join(lost) + _HELD_BY_NONE)
        if hidden.all:
            self.warn(" and ".join(hidden.all))
        statements = list(_statements_from(sys._getframe(1)))
        self._statements = [each for _, each in statements]
        if self._is_direct and statements and not hidden.all:
            frame, statement = statements[0]
            self.scratch = Scratch(frame, statement.spent_variables)
            return statement.may_jump
        return not statements or any(each.may_jump or each.returns for _, each in statements)

    def names(self, name: str) -> bool:
        """Whether the loop's body has that variable or attribute."""
        return any(name in each.names for each in self._statements)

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

    def refuse_lost_function(self, name: str) -> None:
        if not _core.is_old_save_accepted():
            self.worker.fail(
                f"the save has the variables of `{name}`, which no longer runs around "
                f"{self._name}. Give that function its name back. If no result depends on its "
                "variables, resume with --accept-incomplete-save"
            )

    def refuse_unsaved_stores(self) -> None:
        statements = list(_statements_from(sys._getframe(1)))
        names = {name for frame, each in statements for name in old_saves.stored_by(each, frame)}
        if self._count != 0:
            self.refuse_old_save("that kept no variables", sorted(names) if statements else ["any"])

    def refuse_unsaved_changes(self, opened: _core.Survey, now: _core.Survey) -> None:
        self.refuse_old_save("that kept no variables", old_saves.changed_between(opened, now))

    def refuse_old_save(self, flaw: str, names: list[str]) -> None:
        if names and not _core.is_old_save_accepted():
            self.worker.fail(
                f"this job was saved by a release {flaw}, and {self._name} may "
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
        if (
            statement
            and doing(frame) in ("POP_TOP", "POP_ITER", "FOR_ITER")
            and statement.holds(frame.f_lasti)
        ):
            if doing(frame) == "FOR_ITER":  # a wrapper has run out, before the body began
                return _BREAK
            return _BREAK if statement.is_plain_break(frame.f_lasti) else _JUMP
        return None


def _statements_from(caller: FrameType) -> Iterator[tuple[FrameType, ForStatement]]:
    """Those that are asking for a value, from the inside out."""
    for frame in consumers.askers(caller):
        if doing(frame) == "FOR_ITER":
            yield frame, statement_at(frame.f_code, frame.f_lasti)
