"""What a loop has changed between two surveys."""

from __future__ import annotations

import sys
from typing import TYPE_CHECKING, Any, Iterator, NamedTuple, NoReturn, Optional

from polder import _core, objects
from polder.paths import Path, Paths, frame_keys, is_mere_value, pairs_in

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard


class Change(NamedTuple):
    """Of one object or frame. None stands for a part that is as it was."""

    assigned: dict[Any, Any]  # attributes, or the items of a dict that keeps its order
    deleted: list[Any]
    items: Optional[list[Any]] = None
    cells: Any = None
    form: Any = None  # an array's shape and dtype


class Lost:
    """Stands for a value that no save can hold. Most are never looked at again."""

    _guard: LoopGuard
    _what: str

    def __init__(self, guard: LoopGuard, what: str):
        vars(self).update(_guard=guard, _what=what)

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        self._guard.refuse(self._what)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """isinstance() asks for this, and is a use too, unless Polder is the one that asks."""
        frame = sys._getframe(1)
        while frame.f_back and frame.f_globals.get("__name__") == "abc":
            frame = frame.f_back
        return Lost if frame.f_globals.get("__package__") == "polder" else self._refuse()


_USES = """getattr setattr call bool len iter next getitem setitem contains enter str repr format
    int float index array neg abs eq ne lt le gt ge add sub mul truediv floordiv mod pow radd rsub
    rmul rtruediv rfloordiv rmod rpow"""
for _use in _USES.split():
    setattr(Lost, f"__{_use}__", Lost._refuse)


def differences(paths: Paths, now: _core.Survey) -> Iterator[tuple[Path, _core.Entry, _core.Entry]]:
    """Each frame, and each changed object that has a path, with its earlier entry and its new."""
    for key, frame in zip(frame_keys(each.object for each in now.frames), now.frames):
        if key in paths.frames:
            yield (("frame", key),), paths.frames[key], frame
    for thing in now.changed_since(paths.survey):
        old, new, path = paths.survey.find(thing), now.find(thing), paths.to(thing)
        if old and new and path and old.kind == new.kind:
            yield path, old, new


def change_between(old: _core.Entry, new: _core.Entry) -> Change:
    was, now = pairs_in(old.attributes()), pairs_in(new.attributes())
    items = None if old.has_items_of(new) else new.items()
    if items is not None and type(new.object) is dict:
        earlier, later = pairs_in(old.items()), pairs_in(items)
        keys = list(earlier | later)
        if all(map(is_mere_value, keys)) and [key for key in keys if key in later] == list(later):
            was, now, items = earlier, later, None
    cells = None
    if new.kind == objects.ARRAY and not old.has_content_of(new):
        cells = objects.cells_of(new.object) if new.content is None else new.content
    assigned = {key: value for key, value in now.items() if key not in was or was[key] is not value}
    form = None if old.form == new.form else new.form
    return Change(assigned, [key for key in was if key not in now], items, cells, form)
