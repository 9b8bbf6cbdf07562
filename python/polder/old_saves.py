"""A save of 0.3.0 or earlier has no variables. These tell which it may therefore have lost."""

from __future__ import annotations

import dis
import inspect
import sys
from types import BuiltinFunctionType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any, Iterator

from polder import _core, kinds
from polder.changes import change_between, differences
from polder.paths import Path, Paths, describe, is_ordered, pairs_in
from polder.statement import ForStatement, names_in

_WAYS_TO_ANY_NAME = {"globals", "locals", "vars", "exec", "eval", "__import__"}


def stored_by(statement: ForStatement, frame: FrameType) -> list[str]:
    """Nobody has watched the supersteps before the save, so all counts through which the body can
    change anything. A name that was unbound needs no check, as reading it raises."""
    bound = frame.f_globals | _core.variables_of(frame)
    names = set()
    body = (statement.code.all[at : at + 2] for at in statement.body[1:])
    for each, following in _with_inner_code(body):
        if each.opname == "IMPORT_NAME":
            if each.argval.partition(".")[0] not in sys.stdlib_module_names - {"random"}:
                names.add(f"`{each.argval}`")
            continue
        if not any(kind in each.opname for kind in ("_FAST", "_NAME", "_GLOBAL", "_DEREF")):
            continue
        pair = names_in(each)
        for name, deed in zip(pair, each.opname.replace("_BORROW", "").split("_FAST_")):
            if name not in bound and name in _WAYS_TO_ANY_NAME:
                names.add(f"anything, through `{name}`,")
            if name not in bound or kinds.is_outside(type(value := bound[name])):
                continue
            has_attribute = name == pair[-1] and following.opname.endswith(("_ATTR", "_METHOD"))
            if (name[0] != "_" or callable(value)) and (
                deed.startswith(("STORE", "DELETE"))
                or _may_change(value, following.argval if has_attribute else "")
            ):
                names.add(f"`{name}`")
    return sorted(names)


def _with_inner_code(pairs: Iterator[Any]) -> Iterator[Any]:
    """Each instruction and its successor, with the globals of comprehensions and lambdas."""
    for each, following in pairs:
        yield each, following
        if isinstance(each.argval, CodeType):
            inner = list(dis.get_instructions(each.argval))
            for pair in _with_inner_code(zip(inner, inner[1:])):
                if pair[0].opname.endswith(("_GLOBAL", "_NAME")):
                    yield pair


def _may_change(value: Any, attribute: str = "") -> bool:
    """Whether a use of it, or of that attribute, may change what those releases did not keep."""
    if _is_private(value, attribute):
        return hasattr(inspect.getattr_static(value, attribute, None), "__get__")
    if isinstance(value, tuple):
        return any(map(_may_change, value))
    if isinstance(value, ModuleType):
        return kinds.is_programs(vars(value)) or "random" in value.__name__ + attribute
    if isinstance(value, FunctionType):
        return kinds.is_programs(value.__globals__) or bool(value.__closure__)
    if isinstance(value, BuiltinFunctionType):
        return _may_change(value.__self__)
    if isinstance(value, type):
        return bool(kinds.home_of(value))
    return kinds.kind_of(type(value)) not in (kinds.VALUE, kinds.OPAQUE)


def changed_between(before: _core.Survey, now: _core.Survey) -> list[str]:
    """Those releases left alone the program's own attributes with `_`."""
    names, paths = [], Paths(before)
    for path, old, new in differences(paths, now):
        if isinstance(new.object, CodeType) or new.kind == kinds.NAMES:
            was, assigned = pairs_in(old.attributes()), change_between(old, new).assigned
            names += [
                f"`{key}`"
                for key in assigned
                if key in was and not kinds.is_outside(type(was[key]))
            ]
        elif not (_leads_through_private(paths, path) or _differs_only_in_private(old, new)):
            names.append(describe(path))
    return names


def _is_private(owner: object, name: object) -> bool:
    cls = owner if isinstance(owner, type) else type(owner)
    is_programs = cls in kinds.OPEN_TO_ANY_NAME or bool(kinds.home_of(cls))
    return is_programs and str(name).startswith("_")


def _leads_through_private(paths: Paths, path: Path) -> bool:
    for at, (how, key) in enumerate(path[1:], 1):
        if how == "." and key.startswith("_") and at > 1 and is_ordered(path[:at]):
            if _is_private(paths.follow(path[:at]), key):
                return True
    return False


def _differs_only_in_private(old: _core.Entry, new: _core.Entry) -> bool:
    change = change_between(old, new)
    names = [*change.assigned, *change.deleted]
    has_other_changes = (
        change.items is not None or change.cells is not None or change.form or not names
    )
    return not has_other_changes and all(_is_private(old.object, name) for name in names)
