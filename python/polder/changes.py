"""What a loop has changed between two surveys."""

from __future__ import annotations

from typing import Any, Container, Iterator, NamedTuple, Optional

from polder import _core, buffers, kinds
from polder.paths import Path, Paths, frame_keys, is_mere_value, pairs_in


class Change(NamedTuple):
    """Of one object or frame. None stands for a part that is as it was."""

    assigned: dict[Any, Any]  # attributes, or the items of a dict that keeps its order
    deleted: list[Any]
    items: Optional[list[Any]] = None
    cells: Any = None
    form: Any = None  # as an Entry's


def differences(paths: Paths, now: _core.Survey) -> Iterator[tuple[Path, _core.Entry, _core.Entry]]:
    """Each frame, and each changed object that has a path, with its earlier entry and its new."""
    for key, frame in zip(frame_keys(each.object for each in now.frames), now.frames):
        if key in paths.frames:
            yield (("frame", key),), paths.frames[key], frame
    for thing in now.changed_since(paths.survey):
        old, new = paths.survey.find(thing), now.find(thing)
        # A weak reference changes only with the end of its object.
        if old and new and old.kind == new.kind and not issubclass(new.type, kinds.WEAK):
            if path := paths.to(thing):
                yield path, old, new


def change_between(old: _core.Entry, new: _core.Entry) -> Change:
    was, now = pairs_in(old.attributes()), pairs_in(new.attributes())
    items = None if old.has_items_of(new) else new.items()
    if items is not None and new.type is dict:
        if all(map(is_mere_value, old.items()[::2] + items[::2])):
            earlier, later = pairs_in(old.items()), pairs_in(items)
            if all(key == key for key in earlier) and not _is_reordered(earlier, later):
                was, now, items = earlier, later, None
    if new.kind in kinds.WITH_PARTS and _is_reordered(was, now, kinds.slots_of(new.type)):
        was = dict.fromkeys(was, object())  # so that all are deleted, and assigned anew
        deleted = list(was)
    else:
        deleted = [key for key in was if key not in now]
    cells = None
    if new.kind == kinds.ARRAY and not old.has_content_of(new):
        cells = buffers.content_of(new)
    assigned = {key: value for key, value in now.items() if key not in was or was[key] is not value}
    form = None if old.form == new.form else new.form
    if issubclass(new.type, set) and (form or items is not None):
        items, form = new.items(), new.form
    if old.type is not new.type:
        assigned = {"__class__": new.type, **assigned}
    return Change(assigned, deleted, items, cells, form)


def _is_reordered(was: dict[Any, Any], now: dict[Any, Any], slots: Container[str] = ()) -> bool:
    """Whether stores and deletions would leave other keys, or another order, than `now` has."""
    left = (key for key in was | now if key in now and key not in slots)
    pairs = zip(left, (key for key in now if key not in slots))
    return any(type(one) is not type(two) or one != two for one, two in pairs)
