"""What the bytecode of a `for` statement tells: how it was left, and what its body changes."""

from __future__ import annotations

import functools
from collections.abc import Mapping
from types import CodeType, FrameType
from typing import Collection, Optional

import numpy as np

from polder.bytecode import ATTRIBUTES, LOADS, STORES, Code, code_of, name_of_result
from polder.callees import Search, frames_from
from polder.containers import Containers
from polder.indirect import true_changes
from polder.timings import is_counted, timings
from polder.uses import Key, Path, Use, changes, last_steps, reads


class ForStatement:
    def __init__(self, function: CodeType, offset: int):
        self.code = code = code_of(function)
        self.head = head = code.place(offset)
        self.end = code.place(code.all[head].argval)
        self._body = range(head + 1, self.end)
        self._set = {name for at in self._body if (name := code.variable(at, STORES))}

        # What is changed on the way out of the loop, a reprise of that superstep changes again.
        self._way_out = {
            at for at in self._body if head not in code.reach(at, lambda to: to not in self._body)
        }
        self._raising = {at for at in self._way_out if not self._gets_out(at, ())}
        self._sound = set(self._body) - self._raising
        self.stores_on_leaving = any(map(code.stores_outside, self._way_out - self._raising))
        self._waits = [at for at in self._body if code.variable(at, ATTRIBUTES) == "wait"]
        self._is_given = functools.cache(code.is_given)
        self._uses = changes(code, self._body)
        uses = true_changes(code, self._body)
        scratch = {use.path for use in uses if use.how in ("store", "clear")}
        self._rebound = {
            name
            for at in self._body
            if (name := code.variable(at, STORES)) and at not in self._way_out
            if (name,) not in scratch or not code.is_in_place(at - 1)
        }
        uses = [
            use
            for use in uses
            if use.at not in self._way_out and not any(part.startswith("_") for part in use.path)
        ]
        self._growing = [
            use for use in uses if not any(use.path[: len(part)] == part for part in scratch)
        ]
        self._stores = [use for use in uses if use.how == "store" and use in self._uses]
        self._deposits = self._left_for_others()
        self._later_reads = self._read_afterwards()
        grown = {use.path[0] for use in self._growing + self._deposits}
        results = {use.path[0] for use in self._stores} & {use.path[0] for use in self._later_reads}
        outcomes = code.outcomes(self._body)
        self._carried = functools.cache(
            lambda name: any(code.reads_first(name, head + 1, jumps) for jumps in outcomes)
        )
        self._outlives = functools.cache(
            lambda name: code.reads_first(name, self.end) or name in grown and code.is_given(name)
        )
        self._first_callees: Optional[set[CodeType]] = None
        self._fetched: dict[Use, bool] = {}
        self._timings: Optional[set[Path]] = None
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
        """Also in a function that it calls, and if only into a view."""
        code = self.code
        grown = {code.variable(at + 1, STORES) for at in self._sound if code.is_in_place(at)}
        return (
            any(map(code.stores_outside, self._sound))
            or any(name and not name.startswith("_") for name in grown)
            or self._search(self._sound, frame).finds_store(Code.stores_outside)
        )

    def stores_results(self, frame: FrameType) -> bool:
        """Into an object or a global that its caller may read, also in a function that it calls."""
        return self._stores_results_at(self._sound, frame)

    def containers(self, frame: FrameType) -> Optional[tuple[Containers, Containers]]:
        """Those that the body can reach before a wait(), and after one. None if it has no exit."""
        if not self._way_out - self._raising:
            return None
        early, late = self._before_waits, self._sound - self._before_waits
        return Containers(self._search(early, frame)), Containers(self._search(late, frame))

    def forget_scratch(self, containers: Containers, frame: FrameType) -> None:
        if containers:
            kernels = self._search(self._sound, frame).storing_functions()
            containers.forget_scratch(self._search_outside(frame, kernels))

    def exit_may_matter(self, frame: FrameType) -> bool:
        """Whether it has a way out after which the program does otherwise than if it ran out."""
        code, way_out = self.code, self._way_out - self._raising
        if not way_out:
            return False
        names = {name for at in way_out if (name := code.variable(at, STORES))}
        names |= {use.path[0] for use in self._uses if use.at in way_out}
        step = code.variable(self.head + 1, STORES)
        if self.stores_results(frame) or any(
            self._outlives(name) for name in names - {step} if not name.startswith("_")
        ):
            return True
        breaks = {
            at
            for at in way_out
            if code.all[at].opname == "POP_TOP" and code.goes_on_alike(at + 1, self.end)
        }
        is_in_vain = code.only_returns(self.end) and name_of_result(frame) == "_"
        return self._gets_out(self.head + 1, breaks) and not is_in_vain

    def leaves_by_earlier_values(self, frame: FrameType) -> bool:
        """Whether it may store, or use as it leaves, something that it computed before a wait()."""
        return self._carries_past_wait or self._stores_results_at(self._before_waits, frame)

    @functools.cached_property
    def _before_waits(self) -> set[int]:
        """If it has none, a function that it calls may wait."""
        if not self._waits:
            return self._sound
        return {at for at in self._sound if not self._onward(at + 1).isdisjoint(self._waits)}

    @functools.cached_property
    def _carries_past_wait(self) -> bool:
        code, step = self.code, self.code.variable(self.head + 1, STORES)
        before = self._before_waits if self._waits else self._sound - self._way_out
        names = {name for at in before if (name := code.variable(at, STORES)) and name != step}
        if not self._waits:
            return any(map(self._outlives, names)) or any(
                code.variable(at, LOADS) in self._set
                and (code.all[at].argval != step or code.all[at + 1].opname not in ATTRIBUTES)
                for at in self._way_out - self._raising
            )
        after = {at for wait in self._waits for at in self._onward(wait)}
        filled = {use.target for use in self._uses if use.at in before}
        return any(code.reads_first(name, wait) for name in names for wait in self._waits) or any(
            use.at in after and use.path[0] != step and use.target[: len(path)] == path
            for use in reads(code, self._body)
            for path in filled
        )

    def lost(self, frame: FrameType, within: bool) -> list[str]:
        """What would be wrong, within the loop or after it, if supersteps were left out."""
        variables = {**frame.f_globals, **frame.f_locals}
        is_used = self._carried if within else self._outlives
        names = [name for name in self.suspects if name in variables and is_used(name)]
        uses = [
            use
            for name in names
            for use in self._changed(name, variables[name])
            if name in self._rebound or use in self._uses or not self._is_used_by_calls(use, frame)
        ]
        uses += [
            use
            for use in self._deposits
            if use.path[0] in names and self._is_fetched(use, variables[use.path[0]], frame)
            if not within or self._is_partial(use)
        ]
        if uses and self._timings is None:
            functions = self._search_outside(frame, set()).functions | self._callees(frame)
            functions |= {caller.f_code for caller in frames_from(frame)}
            self._timings = {
                path
                for path in timings(self.code, self._body, variables)
                if not is_counted(path[-1], map(code_of, functions))
            }
        return sorted({use.name() for use in uses if use.target not in (self._timings or ())})

    def _changed(self, name: str, value: object) -> list[Use]:
        if name in self._rebound:
            return [Use(self.head, (name,), "store")]
        uses = [use for use in self._growing + self._stores if use.path[0] == name]
        return [
            use
            for use in uses
            if use.can_change(value) and (use in self._growing or self._is_result(use, value))
        ]

    def _is_result(self, store: Use, value: object) -> bool:
        grows = any(isinstance(each, Mapping) for each in store.objects(value))
        return any(
            store.overlaps(read) and (read.how == "read" or grows) for read in self._later_reads
        )

    def _left_for_others(self) -> list[Use]:
        """Stores into an object from outside that the body never reads, and so is no scratch.
        A superstep that leaves the loop stores them again, but for those of other supersteps."""
        stores = {use.at for use in self._stores}
        read = [use for use in last_steps(self.code, self._body).values() if use.at not in stores]
        return [
            store
            for store in self._stores
            if self._is_given(store.path[0])
            if not any(store.overlaps(use) and len(use.path) >= len(store.path) for use in read)
            if self._goes_by_number(store) or not self._way_out - self._raising
        ]

    def _goes_by_number(self, store: Use) -> bool:
        code = self.code
        if code.all[store.at].opname != "STORE_SUBSCR":
            return False
        numbers = {"number"}
        for at in self._body[1:]:
            name = code.variable(at, STORES)
            if name and numbers & code.names_read(code.expression_before(at)):
                numbers.add(name)
        return bool(numbers & code.names_read(code.expression_before(store.at)))

    def _is_partial(self, store: Use) -> bool:
        """Whether the last superstep may leave what an earlier one has stored."""
        stores = {use.at for use in self._stores if use.path == store.path}
        passed = self.code.reach(self.head + 1, lambda at: at in stores or at not in self._body)
        return self.head in passed or self._goes_by_number(store)

    def _is_used_by_calls(self, use: Use, frame: FrameType) -> bool:
        """Then it may be scratch, which one of them fills or reads."""
        return any(use.last_name in function.co_names for function in self._callees(frame))

    def _callees(self, frame: FrameType) -> set[CodeType]:
        if self._first_callees is None:
            self._first_callees = self._search(self._sound, frame).functions
        return self._first_callees

    def _is_fetched(self, store: Use, value: object, frame: FrameType) -> bool:
        """By the rest of the program, and by no function that the body calls."""
        if store not in self._fetched:
            name, callees = store.last_name, self._callees(frame)
            is_item = self.code.all[store.at].opname == "STORE_SUBSCR"
            owner = store._replace(path=store.path[: store.path.index(name) + 1]).objects(value)[-1]
            self._fetched[store] = (
                (not is_item or isinstance(owner, (np.ndarray, list, dict)))
                and store.can_change(value)
                and not self._is_used_by_calls(store, frame)
                and (self.code.is_argument(name) or self._search_outside(frame, callees).has(name))
            )
        return self._fetched[store]

    def _onward(self, start: int) -> set[int]:
        return self.code.reach(start, lambda at: at not in self._body)

    def _gets_out(self, start: int, stops: Collection[int]) -> bool:
        """Other than by an exception, by running out, or through `stops`."""
        ends = self.code.reach(start, lambda at: at in stops or at not in self._body)
        return any(
            at not in self._body or self.code.all[at].opname.startswith("RETURN_")
            for at in ends - {self.head}
        )

    def _search(self, places: set[int], frame: FrameType) -> Search:
        return Search(self.code.names_read(places), [frame])

    def _search_outside(self, frame: FrameType, closed: set[CodeType]) -> Search:
        """From the rest of the program, and from what the body does as it leaves."""
        frames = frames_from(frame)
        leaving = self._way_out - self._before_waits if self._waits else self._way_out
        names = self.code.names_read(set(range(len(self.code.all))) - set(self._body) | leaving)
        for code in (code_of(caller.f_code) for caller in frames[1:]):
            names |= code.names_read(range(len(code.all)))
        return Search(names, frames, {frame.f_code, *closed})

    def _may_escape(self, use: Use) -> bool:
        """A variable of the body that is only indexed is taken for a view."""
        if use.path[0] in self._set:
            return not all(isinstance(part, Key) for part in use.target[1:])
        return len(use.target) > 1 or self._is_given(use.path[0])

    def _stores_results_at(self, places: set[int], frame: FrameType) -> bool:
        code, variables = self.code, {**frame.f_globals, **frame.f_locals}
        return (
            any(code.sets_outer_variable(at) and code.stores_result(at) for at in places)
            or "setattr" in code.names_read(places)
            or any(
                self._may_escape(use) and use.can_change(variables.get(use.path[0]))
                for use in self._uses
                if use.at in places and not any(part.startswith("_") for part in use.path)
            )
            or self._search(places, frame).finds_store(Code.stores_result)
        )

    def _read_afterwards(self) -> list[Use]:
        """As results are. A scratch buffer, which each superstep fills anew, is not."""
        after = range(self.end, len(self.code.all))
        filled_again = {use.path[0] for use in changes(self.code, after)}
        return [use for use in reads(self.code, after) if use.path[0] not in filled_again]


statement_at = functools.cache(ForStatement)
