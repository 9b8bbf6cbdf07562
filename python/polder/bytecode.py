"""Follows the paths through a function's bytecode."""

from __future__ import annotations

import bisect
import collections
import dis
import functools
import itertools
import operator
from types import CodeType, FrameType
from typing import Callable, Iterable, Iterator, Mapping, Optional

_SCOPES = ("FAST", "NAME", "GLOBAL", "DEREF")
LOADS = {f"LOAD_{scope}" for scope in (*_SCOPES, "FAST_CHECK", "CLOSURE")}
STORES = {f"STORE_{scope}" for scope in _SCOPES}
ATTRIBUTES = {"LOAD_METHOD", "LOAD_ATTR"}
_GOTOS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "JUMP_ABSOLUTE"}
_ENDS = {"RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"}
_IDLE = {"NOP", "EXTENDED_ARG", "END_FOR"}
READING = {
    "STORE_SUBSCR": "BINARY_SUBSCR",
    "STORE_SLICE": "BINARY_SLICE",
    "STORE_ATTR": "LOAD_ATTR",
}

GROWING_METHODS = {"append", "appendleft", "extend", "insert", "add", "update", "pop", "remove"}
CHANGING_CALLS = GROWING_METHODS | set(
    "setattr delattr setdefault clear discard popleft fill sort copyto heappush heappop".split()
)
_COLLECTING_CALLS = ("append", "appendleft", "extend", "insert", "setattr", "setdefault")
_OTHER_CHANGES = ("STORE_GLOBAL", "STORE_DEREF", "DELETE_ATTR", "DELETE_SUBSCR")
_PURE = ("LOAD_", "COMPARE_OP", "IS_OP", "CONTAINS_OP", "BINARY_", "UNARY_", "TO_BOOL")
_READS = ("LOAD_", "IMPORT_")
_PATHS = {*LOADS, *ATTRIBUTES, "PUSH_NULL", "EXTENDED_ARG", "LOAD_CONST", "BINARY_SUBSCR"}
_MOST_CONDITIONS = 6


class Code:
    """A function's instructions, by their place in it."""

    def __init__(self, code: CodeType):
        self.all = list(dis.get_instructions(code))
        self._constants = code.co_consts
        self._outer_variables = code.co_freevars
        self._arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
        self._functions = {
            each.co_name: each
            for each in code.co_consts
            if isinstance(each, CodeType) and code.co_name == "<module>"
        }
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

    def words_by_line(self) -> Iterable[list[str]]:
        """Names, `=` for each variable that is set, and for each `len(x)` what it goes into:
        `/x` for one figure with the items of `x`, `?x` for a condition, and else `#x`."""
        lines: dict[Optional[int], list[str]] = collections.defaultdict(list)
        for at, each in enumerate(self.all):
            line = lines[self._lines[each.offset]]
            line += [each.argval] * isinstance(each.argval, str) + ["="] * (each.opname in STORES)
            if self.variable(at, LOADS) == "len":
                argument = itertools.takewhile(lambda to: to.opname in _PATHS, self.all[at:])
                line += [f"{self._use_of_length(at, to.argval)}{to.argval}" for to in argument]
        return lines.values()

    def statement_of(self, at: int) -> range:
        """The assignment or call that ends there or next. Empty if it branches, or unpacks."""
        while not self.all[at].opname.startswith(("STORE_", "POP_TOP", "RETURN_", "RERAISE")):
            at += 1
            if at == len(self.all):
                return range(0)
        places = self._run_that_leaves(0, at + 1, lambda to: not self._is_jump(to))
        swaps = any(self.all[to].opname.startswith(("SWAP", "ROT_", "UNPACK")) for to in places)
        return range(0) if swaps and not any(map(self.is_in_place, places)) else places

    def expression_before(self, at: int) -> range:
        return self._run_that_leaves(1, at, lambda to: not self._is_jump(to))

    def stores_all(self, at: int) -> bool:
        """As `x[:] = ...` and `x[...] = ...` do."""
        if self.all[at].opname != "STORE_SUBSCR":
            return False
        index = [(self.all[to].opname, self.all[to].argval) for to in self.expression_before(at)]
        return index in ([("LOAD_CONST", ...)], [("LOAD_CONST", None)] * 2 + [("BUILD_SLICE", 2)])

    def is_tested(self, at: int) -> bool:
        """Whether the value that it leaves is taken as true or false."""
        return self.all[at + 1].opname.startswith(("POP_JUMP", "JUMP_IF", "TO_BOOL", "UNARY_NOT"))

    def names_read(self, places: Iterable[int]) -> set[str]:
        """Of variables and attributes, also as strings that getattr() may be given."""
        loads = (self.all[at] for at in places if self.all[at].opname.startswith(_READS))
        return {each.argval for each in loads if isinstance(each.argval, str)}

    def reach(
        self, start: int, stops: Callable[[int], bool], jumps: Mapping[int, bool] = {}
    ) -> set[int]:
        """Where the program can get to without an exception, up to the places that stop it.
        `jumps` says of some branches whether they are taken."""
        seen, open_ends = set(), [start]
        while open_ends:
            at = open_ends.pop()
            if at not in seen:
                seen.add(at)
                open_ends += () if stops(at) else self._successors(at, jumps.get(at))
        return seen

    def outcomes(self, places: range) -> list[dict[int, bool]]:
        """How the branches there can go that have one condition, as two `if rank == 0` do."""
        alike = collections.defaultdict(list)
        for at in places:
            kind, is_branch, test = self.all[at].opname.partition("_IF_")
            if is_branch and kind.startswith("POP_JUMP") and (deeds := self._condition(at)):
                alike[deeds, "NONE" in test].append((at, test in ("TRUE", "NONE")))
        groups = [
            group
            for (deeds, _), group in alike.items()
            if len(group) > 1
            if not any(
                self.variable(at, STORES) in {value for name, value in deeds if name in LOADS}
                for at in range(group[0][0], group[-1][0])
            )
        ][:_MOST_CONDITIONS]
        return [
            {at: on == holds for group, holds in zip(groups, truths) for at, on in group}
            for truths in itertools.product((False, True), repeat=len(groups))
        ]

    def reads_first(self, name: str, start: int, jumps: Mapping[int, bool] = {}) -> bool:
        """Whether the variable's value at `start` may be used."""
        ends = self.reach(start, lambda at: self.variable(at, STORES) == name, jumps)
        return any(
            self.variable(at, LOADS) == name or self._is_read_within(at, name) for at in ends
        )

    def variable(self, at: int, opnames: set[str]) -> Optional[str]:
        return self.all[at].argval if self.all[at].opname in opnames else None

    def is_in_place(self, at: int) -> bool:
        each = self.all[at]
        return each.opname.startswith("INPLACE_") or (
            each.opname == "BINARY_OP" and each.argrepr.endswith("=")
        )

    def is_out_argument(self, at: int) -> bool:
        names = self.all[at + 1]
        is_constant = names.opname in ("KW_NAMES", "LOAD_CONST")
        keywords = self._constants[names.arg or 0] if is_constant else None
        return isinstance(keywords, tuple) and keywords[-1:] == ("out",)

    def is_part_for_output(self, at: int) -> bool:
        """As in `out=x[1:]`."""
        return self.all[at].opname in ("BINARY_SUBSCR", "BINARY_SLICE") and self.is_out_argument(at)

    def goes_on_alike(self, one: int, other: int) -> bool:
        """The compiler copies short endings of a function, so two places can be as good as one."""
        deed = operator.attrgetter("opname", "arg")
        while (one := self._next_deed(one)) != (other := self._next_deed(other)):
            if deed(self.all[one]) != deed(self.all[other]) or self._is_jump(one):
                return False
            if self.all[one].opname in _ENDS:
                break
            one, other = one + 1, other + 1
        return True

    def only_returns(self, start: int) -> bool:
        deeds = {self.all[at].opname for at in self.reach(start, lambda _: False)}
        return deeds <= {"LOAD_CONST", "LOAD_FAST", "RETURN_VALUE", "RETURN_CONST", *_IDLE}

    def is_argument(self, name: str) -> bool:
        return name in self._arguments

    def is_given(self, name: str) -> bool:
        """Whether the variable's object comes from outside this function, and so outlives it."""
        return not any(self.variable(at, STORES) == name for at in range(len(self.all)))

    def stores_outside(self, at: int) -> bool:
        """Whether it may change something other than a local variable."""
        each = self.all[at]
        if each.opname.startswith("LOAD_") and each.opname != "LOAD_CONST":
            is_theirs = self.variable(at - 1, LOADS) in ("os", "step") and each.opname not in LOADS
            return (each.argval in CHANGING_CALLS and not is_theirs) or self.is_out_argument(at)
        if self.is_in_place(at):
            return self.variable(at + 1, STORES) in self._arguments
        return each.opname in (*READING, *_OTHER_CHANGES) or self.is_part_for_output(at)

    def sets_outer_variable(self, at: int) -> bool:
        each = self.all[at]
        return each.opname == "STORE_GLOBAL" or (
            each.opname == "STORE_DEREF" and each.argval in self._outer_variables
        )

    def stores_result(self, at: int) -> bool:
        """Whether it changes something outside that cannot be a view, and has no `_` in front."""
        each, before = self.all[at], self.all[at - 1]
        if each.opname == "STORE_ATTR" or self.sets_outer_variable(at):
            return not each.argval.startswith("_")
        if each.opname == "STORE_SUBSCR":
            return before.opname == "LOAD_CONST" and isinstance(before.argval, str)
        is_private = str(before.argval).startswith("_")
        return each.argval in _COLLECTING_CALLS and self.stores_outside(at) and not is_private

    def reads_its_target(self, start: int, store: int) -> bool:
        """As in `x[0] = x[0] + 1`, where the target's expression begins at `start`."""
        deed = operator.attrgetter("opname", "argval")
        last = self.all[store]
        reading = READING.get(last.opname, last.opname)
        target = [*map(deed, self.all[start:store]), (reading, last.argval)]
        line = self._lines[self._offsets[start]]
        return any(
            list(map(deed, self.all[at:][: len(target)])) == target
            for at in range(start)
            if self._lines[self._offsets[at]] == line
        )

    def _is_read_within(self, at: int, name: str) -> bool:
        """By a comprehension or a lambda that is made there, or a function that is named there."""
        inner = self._functions.get(self.variable(at, LOADS) or "", self.all[at].argval)
        seen, open_ends = set(), [inner] if isinstance(inner, CodeType) else []
        while open_ends:
            seen.add(function := open_ends.pop())
            code = code_of(function)
            used = {each.argval for each in code.all if each.opname == "LOAD_GLOBAL"}
            if name in used and code.reads_first(name, 0):
                return True
            open_ends += {self._functions[one] for one in used & self._functions.keys()} - seen
        return False

    def _use_of_length(self, at: int, name: object) -> str:
        for later, each in enumerate(self.all[at:], at):
            divides = each.opname == "BINARY_TRUE_DIVIDE" or (each.opname, each.argrepr) == (
                "BINARY_OP",
                "/",
            )
            if divides and at in self.expression_before(later):
                return "/"
            if divides or each.opname in ("BINARY_SUBSCR", "BINARY_SLICE"):
                figure = self.expression_before(later + 1)
                has_items = [self.all[to].argval for to in figure].count(name) > 1
                is_rate = divides and all(self.all[to].opname != "LOAD_CONST" for to in figure)
                if at in figure and (has_items or is_rate):
                    return "/"
            if each.opname.startswith("POP_JUMP") and at in self.expression_before(later):
                return "?"
        return "#"

    def _is_jump(self, at: int) -> bool:
        return self.all[at].opcode in dis.hasjrel or self.all[at].opcode in dis.hasjabs

    def _condition(self, branch: int) -> tuple[tuple[str, object], ...]:
        """The instructions that compute it, if it calls nothing."""
        pure = (*_PURE, "EXTENDED_ARG")
        places = self._run_that_leaves(1, branch, lambda at: self.all[at].opname.startswith(pure))
        if self.all[branch].is_jump_target:
            return ()
        deeds = (self.all[at] for at in places if self.all[at].opname not in _IDLE)
        return tuple((each.opname, each.argval) for each in deeds)

    def _run_that_leaves(self, values: int, end: int, allows: Callable[[int], bool]) -> range:
        """The shortest before `end` that adds so many to the stack, or none if it can be entered
        in its middle."""
        for at in range(end - 1, -1, -1):
            each = self.all[at]
            if not allows(at):
                break
            values -= dis.stack_effect(each.opcode, each.arg)
            if values == 0:
                return range(at, end)
            if each.is_jump_target:
                break
        return range(0)

    def _successors(self, at: int, jumps: Optional[bool]) -> Iterator[int]:
        if self._is_jump(at) and jumps is not False:
            yield self.place(self.all[at].argval)
        if not jumps and self.all[at].opname not in _GOTOS and self.all[at].opname not in _ENDS:
            yield at + 1

    def _next_deed(self, start: int) -> int:
        def does_something(at: int) -> bool:
            return self.all[at].opname not in _GOTOS and self.all[at].opname not in _IDLE

        return next(filter(does_something, self.reach(start, does_something)), start)


code_of = functools.cache(Code)


def doing(frame: FrameType) -> str:
    """The name of the instruction that it is at."""
    code = code_of(frame.f_code)
    return code.all[code.place(frame.f_lasti)].opname


def name_of_result(frame: FrameType) -> str:
    """That its caller gives it, if any. One that is dropped counts as `_`."""
    if not frame.f_back or not doing(frame.f_back).startswith("CALL"):
        return ""
    code = code_of(frame.f_back.f_code)
    after = code.place(frame.f_back.f_lasti) + 1
    return "_" if code.all[after].opname == "POP_TOP" else code.variable(after, STORES) or ""
