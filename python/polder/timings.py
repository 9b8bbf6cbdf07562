"""Variables that add up or collect nothing but readings of a clock. A program must be
deterministic, so no result depends on them, and a rollback may lose them."""

from __future__ import annotations

import collections
import time
from typing import Iterable, Mapping

from polder.bytecode import STORES, Code
from polder.uses import Path, Use, changes, reads

_KINDS = ("time", "perf_counter", "monotonic", "process_time", "thread_time")
_CLOCKS = [getattr(time, kind + unit) for kind in _KINDS for unit in ("", "_ns")]


def timings(code: Code, body: range, variables: Mapping[str, object]) -> set[Path]:
    everywhere = range(len(code.all))
    places = collections.defaultdict(list)
    for use in changes(code, everywhere):
        places[use.target].append(use.at)
    for at in everywhere:
        if name := code.variable(at, STORES):
            places[(name,)].append(at)

    timed: set[Path] = set()

    def is_timed(path: Path, at: int) -> bool:
        others = [use for use in reads(code, code.statement_of(at)) if use.target != path]
        return bool(others) and all(
            use.path in timed or _is_clock(use, variables) for use in others
        )

    def holds_only_readings(path: Path) -> bool:
        within = [at for at in places[path] if at in body]
        is_set_first = min(places[path]) < body.start
        return bool(within or is_set_first) and all(
            is_timed(path, at) for at in within or places[path]
        )

    while more := set(filter(holds_only_readings, places.keys() - timed)):
        timed |= more

    def grows(path: Path) -> bool:
        """A reading that is only set may serve as a flag."""
        stores = (at for at in places[path] if at in body and code.variable(at, STORES))
        is_set = any(use.target == path and use.how == "store" for use in changes(code, body))
        return not is_set and all(code.is_in_place(at - 1) for at in stores)

    tested = {use.path for use in reads(code, body) if code.is_tested(use.at)}
    return set(filter(grows, timed - tested))


def is_counted(name: str, functions: Iterable[Code]) -> bool:
    """The length of a list of timings is a result, unless it goes into one figure with them."""

    def takes_length_alone(line: list[str]) -> bool:
        return f"#{name}" in line or (f"?{name}" in line and f"/{name}" not in line)

    return any(
        name in line
        and "len" in line
        and (line.count(name) == 1 or line.count("=") > 1 and takes_length_alone(line))
        for code in functions
        for line in code.words_by_line()
    )


def _is_clock(use: Use, variables: Mapping[str, object]) -> bool:
    function = use._replace(path=use.path[:-1] or use.path).objects(variables.get(use.path[0]))[-1]
    return len(use.path) > 1 and any(function is clock for clock in _CLOCKS)
