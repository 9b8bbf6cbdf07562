"""A save of 0.3.0 or earlier has no variables. These tell which it may therefore have lost."""

from __future__ import annotations

from types import BuiltinFunctionType, CodeType, FrameType

from polder import _core, objects
from polder.changes import change_between, differences
from polder.paths import Path, Paths, describe, is_ordered, pairs_in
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
        elif not (_leads_through_private(paths, path) or _differs_only_in_private(old, new)):
            names.append(describe(path))
    return names


def _is_private(owner: object, name: object) -> bool:
    cls = owner if isinstance(owner, type) else type(owner)
    is_programs = cls in objects.OPEN_TO_ANY_NAME or bool(objects.home_of(cls))
    return is_programs and str(name).startswith("_")


def _leads_through_private(paths: Paths, path: Path) -> bool:
    for at, (how, key) in enumerate(path[1:], 1):
        may_be = how == "part" or how == "." and key.startswith("_")
        owner = paths.follow(path[:at]) if may_be and is_ordered(path[:at]) else None
        slots = objects.slots_of(owner.__class__) if how == "part" else []
        if _is_private(owner, slots[key] if slots and key < len(slots) else key):
            return True
    return False


def _differs_only_in_private(old: _core.Entry, new: _core.Entry) -> bool:
    change = change_between(old, new)
    names = [*change.assigned, *change.deleted]
    if change.items is not None:
        slots = zip(objects.slots_of(old.object.__class__), old.items(), change.items)
        names += [name for name, was, now in slots if was is not now] or [None]
    has_other_changes = change.cells is not None or change.form or not names
    return not has_other_changes and all(_is_private(old.object, name) for name in names)
