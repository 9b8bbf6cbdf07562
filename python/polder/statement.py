"""What the bytecode of a `for` statement tells: how it was left, and what its body changes."""

from __future__ import annotations

import functools
from collections.abc import Mapping
from types import CodeType, FrameType

from polder.bytecode import LOADS, STORES, code_of, drops_result
from polder.callees import any_stores
from polder.uses import Use, changes, reads

_ATTRIBUTES = {"LOAD_METHOD", "LOAD_ATTR"}


class ForStatement:
    def __init__(self, function: CodeType, offset: int):
        self.code = code = code_of(function)
        self.head = head = code.place(offset)
        self.end = code.place(code.all[head].argval)
        self._body = range(head + 1, self.end)
        self._set = {name for at in self._body if (name := code.variable(at, STORES))}
        self._names = {name for at in self._body if isinstance(name := code.all[at].argval, str)}

        # What is changed on the way out of the loop, a reprise of that superstep changes again.
        self._way_out = {
            at for at in self._body if head not in code.reach(at, lambda to: to not in self._body)
        }
        self.stores_on_leaving = any(map(code.stores_outside, self._way_out))
        self._uses = changes(code, self._body)
        scratch = {use.path for use in self._uses if use.how in ("store", "clear")}
        self._rebound = {
            name
            for at in self._body
            if (name := code.variable(at, STORES)) and at not in self._way_out
            if (name,) not in scratch or not code.is_in_place(at - 1)
        }
        uses = [
            use
            for use in self._uses
            if use.at not in self._way_out and not any(part.startswith("_") for part in use.path)
        ]
        self._growing = [
            use for use in uses if not any(use.path[: len(part)] == part for part in scratch)
        ]
        self._stores = [use for use in uses if use.how == "store"]
        self._later_reads = self._read_afterwards()
        grown = {use.path[0] for use in self._growing}
        results = {use.path[0] for use in self._stores} & {use.path[0] for use in self._later_reads}
        outcomes = code.outcomes(self._body)
        self._carried = functools.cache(
            lambda name: any(code.reads_first(name, head + 1, jumps) for jumps in outcomes)
        )
        self._outlives = functools.cache(
            lambda name: code.reads_first(name, self.end) or name in grown and code.is_given(name)
        )
        self.suspects = sorted(
            name
            for name in self._rebound | grown | results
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

    def may_store(self, frame: FrameType) -> bool:
        """Into an object that its caller may read, or in a function that it calls."""
        is_given = self.code.is_given
        return any(len(use.target) > 1 and is_given(use.path[0]) for use in self._stores) or (
            any_stores(self._names, [frame.f_globals, frame.f_locals], frame.f_code.co_filename)
        )

    def exit_may_matter(self, frame: FrameType) -> bool:
        """Whether it has a way out after which the program does otherwise than if it ran out."""
        code, variables = self.code, {**frame.f_globals, **frame.f_locals}
        if any(self._outlives(name) for name in self._set if not name.startswith("_")) or any(
            use.at in self._way_out and use.can_change(variables[use.path[0]])
            for use in self._uses
            if use.path[0] in variables.keys() - self._set
        ):
            return True
        breaks = {
            at
            for at in self._way_out
            if code.all[at].opname == "POP_TOP" and code.goes_on_alike(at + 1, self.end)
        }
        ends = code.reach(self.head + 1, lambda at: at in breaks or at not in self._body)
        if any(at not in self._body for at in ends - {self.head}):
            return True
        returns = any(code.all[at].opname.startswith("RETURN_") for at in ends)
        return returns and not (code.only_returns(self.end) and drops_result(frame))

    @functools.cached_property
    def leaves_by_earlier_values(self) -> bool:
        """Whether it may, as it leaves, use something that it computed before its last wait()."""
        code, step = self.code, self.code.variable(self.head + 1, STORES)
        waits = [at for at in self._body if code.variable(at, _ATTRIBUTES) == "wait"]
        if not waits:  # a function that it calls may wait
            return any(
                code.variable(at, LOADS) in self._set
                and (code.all[at].argval != step or code.all[at + 1].opname not in _ATTRIBUTES)
                for at in self._way_out
            ) or any(map(self._outlives, self._set_before(min(self._way_out, default=0)) - {step}))
        after = code.reach(waits[-1], lambda at: at not in self._body)
        filled = {use.target for use in self._uses if use.at not in after}
        return any(
            code.reads_first(name, waits[-1]) for name in self._set_before(waits[-1]) - {step}
        ) or any(
            use.at in after and use.path[0] != step and use.target[: len(path)] == path
            for use in reads(code, self._body)
            for path in filled
        )

    def lost(self, variables: dict[str, object], within: bool) -> list[str]:
        """What would be wrong in `variables`, within the loop or after it, if supersteps were left
        out."""
        is_used = self._carried if within else self._outlives
        names = [name for name in self.suspects if name in variables and is_used(name)]
        return sorted({part for name in names for part in self._changed(name, variables[name])})

    def _changed(self, name: str, value: object) -> list[str]:
        if name in self._rebound:
            return [name]
        uses = [use for use in self._growing + self._stores if use.path[0] == name]
        return [
            use.name()
            for use in uses
            if use.can_change(value) and (use in self._growing or self._is_result(use, value))
        ]

    def _is_result(self, store: Use, value: object) -> bool:
        grows = any(isinstance(each, Mapping) for each in store.objects(value))
        return any(
            store.overlaps(read) and (read.how == "read" or grows) for read in self._later_reads
        )

    def _set_before(self, end: int) -> set[str]:
        return {name for at in range(self.head, end) if (name := self.code.variable(at, STORES))}

    def _read_afterwards(self) -> list[Use]:
        """As results are. A scratch buffer, which each superstep fills anew, is not."""
        after = range(self.end, len(self.code.all))
        filled_again = {use.path[0] for use in changes(self.code, after)}
        return [use for use in reads(self.code, after) if use.path[0] not in filled_again]


statement_at = functools.cache(ForStatement)
