"""A save of 0.3.0 or earlier has no variables. These tell which it may therefore have lost."""

from __future__ import annotations

from types import BuiltinFunctionType, CodeType, FrameType

from polder import _core, objects
from polder.changes import change_between, differences, names_in, private_names_in
from polder.paths import Paths, describe, pairs_in
from polder.statement import ForStatement


def stored_by(statement: ForStatement, frame: FrameType, has_ended: bool) -> list[str]:
    """A name that was unbound needs no check, as reading it raises. A loop that has ended cannot
    be watched, so any data that it names counts too."""
    bound = frame.f_globals | dict(frame.f_locals)
    names = set()
    for each in (statement.code.all[at] for at in statement.body[1:]):
        if not each.opname.endswith(("_FAST", "_NAME", "_GLOBAL", "_DEREF")):
            continue
        if (
            each.argval in bound
            and each.argval[0] != "_"
            and not objects.is_outside(bound[each.argval])
        ):
            if each.opname.startswith("STORE_") or has_ended and _is_data(bound[each.argval]):
                names.add(f"`{each.argval}`")
    return sorted(names)


def _is_data(value: object) -> bool:
    is_code = isinstance(value, (tuple, BuiltinFunctionType))
    return objects.kind_of(type(value)) in (*objects.WITH_PARTS, objects.ITERATOR) and not is_code


def changed_between(before: _core.Survey, now: _core.Survey) -> list[str]:
    """Those releases left alone the program's own attributes with `_`."""
    names, paths = [], Paths(before)
    for path, old, new in differences(paths, now):
        if isinstance(new.object, CodeType) or new.kind == objects.NAMES:
            was, assigned = pairs_in(old.attributes()), change_between(old, new).assigned
            names += [
                f"`{key}`" for key in assigned if key in was and not objects.is_outside(was[key])
            ]
        elif not (paths.is_private(path) or _differs_only_in_private(old, new)):
            names.append(describe(path))
    return names


def _differs_only_in_private(old: _core.Entry, new: _core.Entry) -> bool:
    change = change_between(old, new)
    return 0 < len(private_names_in(change, old)) == len(names_in(change, old))
