"""What the bytecode of a `for` statement tells: how it was left, and what its body changes."""

from __future__ import annotations

import bisect
import dis
import functools
import inspect
import operator
from collections.abc import MutableMapping, MutableSequence, MutableSet
from types import CodeType, FrameType, FunctionType
from typing import Any, Callable, Iterator, NamedTuple, Optional

_SCOPES = ("FAST", "NAME", "GLOBAL", "DEREF")
_LOADS = {f"LOAD_{scope}" for scope in (*_SCOPES, "FAST_CHECK", "CLOSURE")}
_STORES = {f"STORE_{scope}" for scope in _SCOPES}
_GOTOS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "JUMP_ABSOLUTE"}
_ENDS = {"RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"}
_IDLE = {"NOP", "EXTENDED_ARG", "END_FOR"}
_READING = {
    "STORE_SUBSCR": "BINARY_SUBSCR",
    "STORE_SLICE": "BINARY_SLICE",
    "STORE_ATTR": "LOAD_ATTR",
}

_CONTAINERS = (MutableSequence, MutableSet, MutableMapping)
_GROWING_METHODS = {"append", "appendleft", "extend", "insert", "add", "update", "pop", "remove"}


class Code:
    """A function's instructions, by their place in it."""

    def __init__(self, code: CodeType):
        self.all = list(dis.get_instructions(code))
        self._constants = code.co_consts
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

    def reach(self, start: int, stops: Callable[[int], bool]) -> set[int]:
        """Where the program can get to without an exception, up to the places that stop it."""
        seen, open_ends = set(), [start]
        while open_ends:
            at = open_ends.pop()
            if at not in seen:
                seen.add(at)
                open_ends += () if stops(at) else self._successors(at)
        return seen

    def reads_first(self, name: str, start: int) -> bool:
        """Whether the variable's value at `start` may be used."""
        ends = self.reach(start, lambda at: self.variable(at, _STORES) == name)
        return any(
            self.variable(at, _LOADS) == name or self._is_read_within(at, name) for at in ends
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

    def is_given(self, name: str) -> bool:
        """Whether the variable's object comes from outside this function, and so outlives it."""
        return not any(self.variable(at, _STORES) == name for at in range(len(self.all)))

    def stores_outside(self, at: int) -> bool:
        """Whether it may change something other than a local variable."""
        each = self.all[at]
        is_method = each.opname in ("LOAD_METHOD", "LOAD_ATTR") and each.argval in _GROWING_METHODS
        if is_method and at > 0 and self.all[at - 1].argval in ("os", "step"):
            return False
        return is_method or each.opname in (*_READING, "STORE_GLOBAL", "STORE_DEREF")

    def reads_its_target(self, start: int, store: int) -> bool:
        """As in `x[0] = x[0] + 1`, where the target's expression begins at `start`."""
        deed = operator.attrgetter("opname", "argval")
        last = self.all[store]
        target = [*map(deed, self.all[start:store]), (_READING[last.opname], last.argval)]
        line = self._lines[self._offsets[start]]
        return any(
            list(map(deed, self.all[at:][: len(target)])) == target
            for at in range(start)
            if self._lines[self._offsets[at]] == line
        )

    def _is_read_within(self, at: int, name: str) -> bool:
        """By a comprehension or a lambda that is made there, or a function that is named there."""
        inner = self._functions.get(self.variable(at, _LOADS) or "", self.all[at].argval)
        seen, open_ends = set(), [inner] if isinstance(inner, CodeType) else []
        while open_ends:
            seen.add(function := open_ends.pop())
            code = code_of(function)
            used = {each.argval for each in code.all if each.opname == "LOAD_GLOBAL"}
            if name in used and code.reads_first(name, 0):
                return True
            open_ends += {self._functions[one] for one in used & self._functions.keys()} - seen
        return False

    def _is_jump(self, at: int) -> bool:
        return self.all[at].opcode in dis.hasjrel or self.all[at].opcode in dis.hasjabs

    def _successors(self, at: int) -> Iterator[int]:
        if self._is_jump(at):
            yield self.place(self.all[at].argval)
        if self.all[at].opname not in _GOTOS and self.all[at].opname not in _ENDS:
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


def _any_stores(names: list[object], owners: list[Any], file: str) -> bool:
    """Whether a function of that file and of one of these names does, or one that it names."""
    seen: set[CodeType] = set()
    while names:
        name = names.pop()
        for owner in owners if isinstance(name, str) else ():
            function = owner.get(name)
            inner = function.__code__ if isinstance(function, FunctionType) else None
            if inner and inner.co_filename == file and inner not in seen:
                seen.add(inner)
                names += inner.co_names
    return any(
        code.stores_outside(at) for code in map(code_of, seen) for at in range(len(code.all))
    )


class Use(NamedTuple):
    at: int
    path: tuple[str, ...]  # a variable, and the attributes that lead to what is changed
    how: str


def _attribute(owner: object, name: str) -> object:
    return inspect.getattr_static(owner, name, None)


class ForStatement:
    def __init__(self, function: CodeType, offset: int):
        self.code = code = code_of(function)
        self.head = head = code.place(offset)
        self.end = code.place(code.all[head].argval)
        self._body = range(head + 1, self.end)
        self._set = {name for at in self._body if (name := code.variable(at, _STORES))}

        # What is changed on the way out of the loop, a reprise of that superstep changes again.
        goes_round = functools.cache(
            lambda at: head in code.reach(at, lambda to: to not in self._body)
        )
        uses = list(self._uses(self._body))
        self._stores_on_leaving = any(
            code.stores_outside(at) for at in self._body if not goes_round(at)
        )
        scratch = {path for _, path, how in uses if how in ("store", "clear")}
        self._rebound = {
            name
            for at in self._body
            if (name := code.variable(at, _STORES)) and goes_round(at)
            if (name,) not in scratch or not code.is_in_place(at - 1)
        }
        uses = [use for use in uses if goes_round(use.at) and not use.path[-1].startswith("_")]
        grown = {
            path[0] for _, path, _ in uses if not any(path[: len(part)] == part for part in scratch)
        }
        results = {path[0] for _, path, how in uses if how == "store"} & self._read_afterwards()
        self._filled = grown | results
        self._carried = functools.cache(lambda name: code.reads_first(name, head + 1))
        self._outlives = functools.cache(
            lambda name: code.reads_first(name, self.end) or name in grown and code.is_given(name)
        )
        self.suspects = sorted(
            name
            for name in self._rebound | self._filled
            if not name.startswith("_") and (self._carried(name) or self._outlives(name))
        )

    def holds(self, offset: int) -> bool:
        """From Python 3.12, the handlers of a body lie at the function's end."""
        at = self.code.place(offset)
        return self.head <= at < self.end or self.head in self.code.reach(
            at, lambda to: self.code.all[to].opname == "GET_ITER" and to < self.head
        )

    def is_plain_break(self, offset: int) -> bool:
        """Whether, after dropping its iterator there, the program does as if that had run out."""
        goes_on = self.code.goes_on_alike(self.code.place(offset) + 1, self.end)
        return goes_on and not any(map(self._outlives, self._set))

    def may_store_on_leaving(self, frame: FrameType) -> bool:
        """Into an object or a global, on the way out of the loop or in a function that it calls."""
        owners = [frame.f_globals, frame.f_locals]
        if frame.f_code.co_argcount:
            owners += map(vars, type(frame.f_locals.get(frame.f_code.co_varnames[0])).__mro__)
        named = [self.code.all[at].argval for at in self._body]
        return self._stores_on_leaving or _any_stores(named, owners, frame.f_code.co_filename)

    def lost(self, variables: dict[str, object], within: bool) -> list[str]:
        """Those of `variables` that would be wrong, within the loop or after it, if supersteps
        were left out."""
        is_used = self._carried if within else self._outlives
        return [
            name
            for name in self.suspects
            if name in variables and is_used(name) and self._can_change(name, variables[name])
        ]

    def _can_change(self, name: str, value: object) -> bool:
        """Polder's own objects have methods with the same names as a list's."""

        def changes(use: Use) -> bool:
            owner = functools.reduce(_attribute, use.path[1:], value)
            return use.how != "method" or isinstance(owner, _CONTAINERS)

        return name in self._rebound or any(map(changes, self._uses_of(name)))

    def _uses_of(self, name: str) -> Iterator[Use]:
        return (use for use in self._uses(self._body) if use.path[0] == name)

    def _read_afterwards(self) -> set[Optional[str]]:
        """As results are. A scratch buffer, which each superstep fills anew, is not."""
        after = range(self.end, len(self.code.all))
        filled_again = {use.path[0] for use in self._uses(after)}
        return {self.code.variable(at, _LOADS) for at in after} - filled_again

    def _uses(self, places: range) -> Iterator[Use]:
        """Changes such as `name[i] = 0`, `name.x += 1` and `name.append(1)`. Such an expression
        starts where its variable does, which Python tells from version 3.11."""
        loaded: dict[object, tuple[int, tuple[str, ...]]] = {}
        for at in places:
            each = self.code.all[at]
            span = getattr(each, "positions", None)
            start = (span.lineno, span.col_offset) if span and span.col_offset is not None else at
            if each.opname in _LOADS:
                loaded[start] = at, (each.argval,)
                if self.code.is_out_argument(at):
                    yield Use(at, (each.argval,), "clear")
            if start not in loaded:
                continue
            first, path = loaded[start]
            if each.opname in _READING and self.code.all[at - 1].opname == "SWAP":
                yield Use(at, path, "add")
            elif each.opname in _READING:
                path += (each.argval,) if each.opname == "STORE_ATTR" else ()
                yield Use(at, path, "add" if self.code.reads_its_target(first, at) else "store")
            elif each.opname in ("LOAD_METHOD", "LOAD_ATTR"):
                loaded[start] = first, (*path, each.argval)
                if each.argval in ("clear", "fill"):
                    yield Use(at, path, "clear")
                elif each.argval in _GROWING_METHODS:
                    yield Use(at, path, "method")


statement_at = functools.cache(ForStatement)
