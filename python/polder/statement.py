"""What the bytecode of a `for` statement tells of how it is left."""

from __future__ import annotations

import bisect
import dis
import functools
import sys
from types import CodeType, FrameType
from typing import Any, Callable, Iterator

_GOTOS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "JUMP_ABSOLUTE"}
_ENDS = {"RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"}
_IDLE = {"NOP", "EXTENDED_ARG", "NOT_TAKEN", *_GOTOS}
_DROPS = ("POP_TOP", "POP_ITER")
_GATHERS = {"LIST_APPEND", "SET_ADD", "MAP_ADD"}


def names_in(instruction: dis.Instruction) -> tuple[Any, ...]:
    """From Python 3.13, one instruction may stand for two."""
    return instruction.argval if isinstance(instruction.argval, tuple) else (instruction.argval,)


class Code:
    """A function's instructions, by their place in it."""

    def __init__(self, code: CodeType):
        self.function = code
        self.all = list(dis.get_instructions(code))
        self._handlers = getattr(dis.Bytecode(code), "exception_entries", ())  # from Python 3.11
        self._offsets = [each.offset for each in self.all]

    def place(self, offset: int) -> int:
        at = bisect.bisect_right(self._offsets, offset) - 1
        while self.all[at].opname == "EXTENDED_ARG":
            at += 1
        return at

    def callee(self, at: int) -> str:
        """The name of the function that is called there, if it is a plain name."""
        at += self.all[at].opname == "PRECALL"
        if not self.all[at].opname.startswith("CALL"):
            return ""
        depth = 0
        for start in range(at, -1, -1):
            each = self.all[start]
            depth += dis.stack_effect(each.opcode, each.arg, jump=False)
            if depth > 0 or self.is_jump(start):
                break
        first, second, *_ = (
            each for each in self.all[start : at + 2] if each.opname != "PUSH_NULL"
        )
        is_plain = first.opname in ("LOAD_NAME", "LOAD_GLOBAL")
        return (
            str(first.argval)
            if is_plain and second.opname not in ("LOAD_ATTR", "LOAD_METHOD")
            else ""
        )

    def name_of_result(self, at: int) -> str:
        """Of the value that is ready after that place, if it gets one. One that is dropped counts
        as `_`. From Python 3.12, a comprehension first resets its own variables.
        """
        own = {each.argval for each in self.all if each.opname == "LOAD_FAST_AND_CLEAR"}
        for each in self.all[at + 1 + (self.all[at].opname == "PRECALL") :]:
            if each.opname == "POP_TOP":
                return "_"
            if each.opname.startswith(("STORE_FAST", "STORE_NAME", "STORE_GLOBAL", "STORE_DEREF")):
                names = names_in(each)
                if others := [it for it in names[: each.opname.count("STORE")] if it not in own]:
                    return str(others[0])
                if "LOAD" not in each.opname:
                    continue
            if each.opname != "SWAP":
                break
        return ""

    @functools.cached_property
    def statements(self) -> list[ForStatement]:
        heads = (each.offset for each in self.all if each.opname == "FOR_ITER")
        return [statement_at(self.function, offset) for offset in heads]

    def may_yield_after(self, at: int) -> bool:
        """Once the iterator that is being asked there has run out."""
        end = self.place(self.all[at].argval) if self.is_jump(at) else at + 1
        return any("YIELD" in self.all[to].opname for to in self.reach(end, lambda _: False))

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
            names = names_in(each)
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
        # From Python 3.12, it takes an instruction or two to drop an iterator that has run out.
        self._after = self.end + (sys.version_info >= (3, 12)) + (sys.version_info >= (3, 13))
        self.runs_supersteps = False
        self.gathers = any(
            code.all[at].opname in _GATHERS and code.all[at].argval > self._depth_at(at)
            for at in body
        )
        pops = [at for at in body if code.all[at].opname in _DROPS]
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

    @functools.cached_property
    def names(self) -> set[str]:
        named = (self.code.all[at] for at in self.body if self.code.all[at].opname != "LOAD_CONST")
        return {name for each in named for name in names_in(each)}

    @functools.cached_property
    def yields(self) -> bool:
        return any(
            each.opname.startswith("YIELD") and self.holds(each.offset) for each in self.code.all
        )

    def name_of_result(self) -> str:
        """Of a comprehension that has no frame of its own."""
        return self.code.name_of_result(self._after - 1)

    def _depth_at(self, at: int) -> int:
        """How many `for` statements lie around that place, from this one in."""
        heads = (each for each in self.code.all[self.head : at] if each.opname == "FOR_ITER")
        return sum(each.argval > self.code.all[at].offset for each in heads)

    def is_plain_break(self, offset: int) -> bool:
        """Whether, after dropping its iterator there, the program does as if that had run out."""
        return self.code.place(offset) in self._breaks

    def _is_break(self, pop: int) -> bool:
        """Saves leave out variables with `_`. So `_found = True; break` must run again."""
        if not self.code.goes_on_alike(pop + 1, self._after):
            return False
        at = pop
        while at > self.head and not self.code.is_jump(at):
            each, at = self.code.all[at], at - 1
            names = names_in(each)
            stored = map(str, names[: each.opname.count("STORE_")])
            if any(name.startswith("_") and name != "_" for name in stored):
                return False
        return True

    def _is_exit(self, at: int) -> bool:
        leaves = any(not self.head - 1 <= to < self.end for to in self.code.successors(at))
        return leaves or self.code.all[at].opname.startswith("RETURN_")


code_of = functools.cache(Code)
_statement_at = functools.cache(ForStatement)


@functools.cache
def statement_at(function: CodeType, offset: int) -> ForStatement:
    code = code_of(function)
    return _statement_at(function, code.all[code.place(offset)].offset)


def doing(frame: FrameType) -> str:
    """The name of the instruction that it is at."""
    code = code_of(frame.f_code)
    return code.all[code.place(frame.f_lasti)].opname
