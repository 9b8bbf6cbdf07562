"""Changes that a statement's target does not show: by `out=`, or through a second name."""

from __future__ import annotations

from typing import Iterator, Optional

import numpy as np

from polder.bytecode import ATTRIBUTES, STORES, Code
from polder.uses import Path, Use, changes, last_steps, reads


def true_changes(code: Code, body: range) -> list[Use]:
    def is_whole_output(use: Use) -> bool:
        return code.is_out_argument(use.at) and use.how not in ("store", "add")

    def may_be_scratch(use: Use) -> bool:
        if use.how == "add":
            return not _is_first(code, body, use.path, use.at)
        return "SLICE" in code.all[use.at - 1].opname + code.all[use.at].opname

    uses = [
        use
        for use in changes(code, body)
        if not (is_whole_output(use) or code.is_part_for_output(use.at) and may_be_scratch(use))
    ]
    uses = [_as_sum(code, body, use) if code.stores_all(use.at) else use for use in uses]
    for first, use in last_steps(code, body).items():
        if is_whole_output(use):
            uses.append(_as_sum(code, body, use._replace(how="clear")))
        elif _follows_ufunc_at(code, first) and use.path == use.target:
            if _is_first(code, body, use.path, use.at):
                uses.append(use._replace(how="operator"))
        elif code.all[first - 1].argval == "copyto":
            uses.append(use._replace(how="clear"))
    return uses + list(_through_second_names(code, body, uses))


def _follows_ufunc_at(code: Code, first: int) -> bool:
    """As `x` does in `np.add.at(x, ...)`."""
    ufunc = vars(np).get(code.variable(first - 2, ATTRIBUTES) or "")
    return isinstance(ufunc, np.ufunc) and code.variable(first - 1, ATTRIBUTES) == "at"


def _as_sum(code: Code, body: range, use: Use) -> Use:
    """If what it sets also goes into the new value."""
    others = (read for read in reads(code, code.statement_of(use.at)) if read.at != use.at)
    is_sum = any(read.path == use.path and read.how == "read" for read in others)
    return use._replace(how="add") if is_sum and _is_first(code, body, use.path, use.at) else use


def _is_first(code: Code, body: range, path: Path, at: int) -> bool:
    """Of the statements that use it. An earlier one may have had a call fill it."""
    earlier = range(body.start, code.statement_of(at).start)
    return not any(read.path == path for read in reads(code, earlier))


def _through_second_names(code: Code, body: range, uses: list[Use]) -> Iterator[Use]:
    stores = [(at, name) for at in body[1:] if (name := code.variable(at, STORES))]
    for name in {name for _, name in stores}:
        places = [at for at, each in stores if each == name]
        bindings = [at for at in places if not code.is_in_place(at - 1)]
        source = _source(code, bindings[0]) if len(bindings) == 1 else None
        if source is None:
            continue
        path, is_item = source
        own = [use for use in uses if use.path[0] == name and (len(use.target) == 1 or not is_item)]
        own += [Use(at, (name,), "operator") for at in places if at not in bindings]
        if own and _is_first(code, body, (name,), min(use.at for use in own)):
            yield from (use._replace(path=path + use.path[1:], is_of_item=is_item) for use in own)


def _source(code: Code, store: int) -> Optional[tuple[Path, bool]]:
    """As in `name = x.y`, or with an item of it in `name = x[i]` and `for name in x`."""
    is_loop = code.all[store - 1].opname == "FOR_ITER"
    places = code.expression_before(store - 2 if is_loop else store)
    first = last_steps(code, places).get(places.start) if places else None
    if first is None or first.path != first.target:
        return None
    if first.at == places[-1]:
        return first.path, is_loop
    is_item = not is_loop and code.all[places[-1]].opname == "BINARY_SUBSCR"
    index = code.expression_before(places[-1])
    # An array as the index would give a copy.
    is_plain = {code.all[at].opname for at in index} <= {"LOAD_CONST", "BUILD_SLICE"}
    return (first.path, True) if is_item and is_plain and index.start == first.at + 1 else None
