"""What the bytecode of a `for` statement tells of how it is left."""

from __future__ import annotations

import bisect
import dis
import functools
from types import CodeType, FrameType
from typing import Callable, Iterator

_GOTOS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "JUMP_ABSOLUTE"}
_ENDS = {"RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"}
_IDLE = {"NOP", "EXTENDED_ARG", "END_FOR", *_GOTOS}


class Code:
    """A function's instructions, by their place in it."""

    def __init__(self, code: CodeType):
        self.function = code
        self.all = list(dis.get_instructions(code))
        self._handlers = getattr(dis.Bytecode(code), "exception_entries", ())  # from Python 3.11
        self._offsets = [each.offset for each in self.all]
        self._lines = {at: line for a, b, line in code.co_lines() for at in range(a, b, 2)}

    def place(self, offset: int) -> int:
        at = bisect.bisect_right(self._offsets, offset) - 1
        while self.all[at].opname == "EXTENDED_ARG":
            at += 1
        return at

    def names_on_line_of(self, at: int) -> set[str]:
        line = self._lines[self._offsets[at]]
        on_line = (each for each in self.all if self._lines[each.offset] == line)
        return {each.argval for each in on_line if isinstance(each.argval, str)}

    def reach(self, start: int, stops: Callable[[int], bool]) -> set[int]:
        """Where the program can get to without an exception, up to the places that stop it."""
        seen, open_ends = set(), [start]
        while open_ends:
            at = open_ends.pop()
            if at not in seen:
                seen.add(at)
                open_ends += () if stops(at) else self.successors(at)
        return seen

    def may_read(self, variable: str, start: int) -> bool:
        """The value that it has there, also in a handler of an exception."""
        seen, open_ends = set(), [start]
        while open_ends:
            each = self.all[at := open_ends.pop()]
            names = each.argval if isinstance(each.argval, tuple) else (each.argval,)
            is_named = "_FAST" in each.opname and variable in names
            if is_named and "LOAD" in each.opname:
                return True
            if at not in seen and not is_named:
                seen.add(at)
                open_ends += self.successors(at)
                around = (one for one in self._handlers if one.start <= each.offset < one.end)
                open_ends += (self.place(one.target) for one in around)
        return False

    def successors(self, at: int) -> Iterator[int]:
        if self.is_jump(at):
            yield self.place(self.all[at].argval)
        if self.all[at].opname not in _GOTOS | _ENDS:
            yield at + 1

    def is_jump(self, at: int) -> bool:
        return self.all[at].opcode in dis.hasjrel or self.all[at].opcode in dis.hasjabs

    def goes_on_alike(self, one: int, other: int) -> bool:
        """The compiler copies short endings of a function, so two places can be as good as one."""
        while (one := self._next_deed(one)) != (other := self._next_deed(other)):
            mine, its = self.all[one], self.all[other]
            if (mine.opname, mine.arg) != (its.opname, its.arg) or self.is_jump(one):
                return False
            if mine.opname in _ENDS:
                break
            one, other = one + 1, other + 1
        return True

    def _next_deed(self, start: int) -> int:
        def does_something(at: int) -> bool:
            return self.all[at].opname not in _IDLE

        return next(filter(does_something, self.reach(start, does_something)), start)


class ForStatement:
    def __init__(self, function: CodeType, offset: int):
        self.code = code = code_of(function)
        self.head = code.place(offset)
        self.end = code.place(code.all[self.head].argval)
        self.body = body = range(self.head + 1, self.end)
        pops = [at for at in body if code.all[at].opname == "POP_TOP"]
        self.returns = any(code.all[at].opname.startswith("RETURN_") for at in body)
        self._breaks = {at for at in pops if self._is_break(at)}
        exits = (at for at in body if self._is_exit(at))
        self.may_jump = any(
            max((pop for pop in pops if pop < at), default=0) not in self._breaks for at in exits
        )

    def holds(self, offset: int) -> bool:
        """From Python 3.12, the handlers of a body lie at the function's end."""
        at = self.code.place(offset)
        return self.head <= at < self.end or self.head in self.code.reach(
            at, lambda to: self.code.all[to].opname == "GET_ITER" and to < self.head
        )

    @functools.cached_property
    def spent_variables(self) -> list[str]:
        """The function's own, of which it reads no value that they have when the loop has ended."""
        function = self.code.function
        if {"locals", "vars", "eval", "exec", "f_locals"} & {*function.co_names}:
            return []
        names = (name for name in function.co_varnames if name not in function.co_cellvars)
        return [name for name in names if not self.code.may_read(name, self.end)]

    def is_plain_break(self, offset: int) -> bool:
        """Whether, after dropping its iterator there, the program does as if that had run out."""
        return self.code.place(offset) in self._breaks

    def _is_break(self, pop: int) -> bool:
        """Saves leave out variables with `_`. So `_found = True; break` must run again."""
        if not self.code.goes_on_alike(pop + 1, self.end):
            return False
        at = pop
        while at > self.head and not self.code.is_jump(at):
            each, at = self.code.all[at], at - 1
            if (
                each.opname.startswith("STORE_")
                and str(each.argval).startswith("_")
                and each.argval != "_"
            ):
                return False
        return True

    def _is_exit(self, at: int) -> bool:
        leaves = any(not self.head - 1 <= to < self.end for to in self.code.successors(at))
        return leaves or self.code.all[at].opname.startswith("RETURN_")


code_of = functools.cache(Code)
statement_at = functools.cache(ForStatement)


def doing(frame: FrameType) -> str:
    """The name of the instruction that it is at."""
    code = code_of(frame.f_code)
    return code.all[code.place(frame.f_lasti)].opname


def name_of_result(frame: FrameType) -> str:
    """That its caller gives it, if any. One that is dropped counts as `_`."""
    if not frame.f_back or not doing(frame.f_back).startswith("CALL"):
        return ""
    code = code_of(frame.f_back.f_code)
    after = code.all[code.place(frame.f_back.f_lasti) + 1]
    is_stored = after.opname.startswith("STORE_") and isinstance(after.argval, str)
    return "_" if after.opname == "POP_TOP" else str(after.argval) if is_stored else ""
