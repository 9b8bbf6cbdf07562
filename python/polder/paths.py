"""Names each object of a survey by a way to it, which leads to its like in another process."""

from __future__ import annotations

import collections
import types
from typing import Any, Callable, Generator, Hashable, Iterable, Optional, Sequence

import numpy as np

from polder import _core, kinds, saves_of_0_4
from polder.lost import Lost

# A root, and then steps: (".", attribute), ("[", key), ("#", index), ("at", place among the
# entry's items), ("type", 0), and into a set ("in", what tells the member apart), or else ("?", 0).
Path = tuple[tuple[str, Any], ...]


def frame_keys(codes: Iterable[types.CodeType]) -> list[tuple[str, int]]:
    """For running functions from the outside in: each name, and how often it has come before."""
    names = [code.co_name for code in codes]
    return [(name, names[:at].count(name)) for at, name in enumerate(names)]


def pairs_in(parts: Sequence[Any]) -> dict[Any, Any]:
    return dict(zip(parts[::2], parts[1::2]))


def describe(path: Path) -> str:
    """As the program would write it, as far as that can be told."""
    if path[0] in (("root", 0), ("root", 1)):
        return "`np.random`" if path[0][1] else "`random`"
    forms = {".": ".{}", "[": "[{!r}]", "#": "[{}]", "?": "[...]", "in": "[...]"}
    name = "".join(forms.get(how, "").format(key) for how, key in path).lstrip(".")
    return f"`{name}`" if name else "a variable"


def is_ordered(path: Path) -> bool:
    """Or else it leads through a set, which has another order in each process."""
    return all(how != "?" for how, _ in path)


class LostOnTheWay(LookupError):
    """Its argument names a value whose parts are not known."""


class Paths:
    def __init__(
        self,
        survey: _core.Survey,
        modules: Sequence[str] = (),
        known: Optional[_core.Survey] = None,
    ):
        """With `modules`, it has only what those lead to beyond the objects that were `known`."""
        self.survey, self._beyond = survey, known
        self.frames = dict(zip(frame_keys(each.object for each in survey.frames), survey.frames))
        self._roots: dict[Hashable, Any] = dict(enumerate(kinds.HIDDEN_ROOTS))
        self._roots |= {each.item(0).get("__name__"): each.item(0) for each in survey.frames}
        imported = kinds.programs_modules()
        self._roots |= {name: names for name, names in imported.items() if survey.find(names)}
        if modules:
            self.frames, self._roots = {}, {name: imported[name] for name in modules}
        self._known: dict[int, Path] = {}
        self._members: dict[int, dict[str, list[Any]]] = {}
        self._former_items: dict[int, list[Any]] = {}
        self._values: dict[int, dict[Any, Any]] = {}
        self._has_seen_all = False
        self._search = self._all()

    def close(self) -> None:
        """The search and this hold each other, and so the program's objects."""
        self._search.close()

    def to(self, thing: object) -> Optional[Path]:
        if id(thing) not in self._known and self.survey.find(thing):
            if not any(id(thing) in self._known for _ in self._search) and not self._has_seen_all:
                raise RuntimeError("an error has ended the search for its name")
        return self._known.get(id(thing))

    def every(self) -> list[tuple[_core.Entry, Path]]:
        """Before any other use."""
        return list(self._search)

    def largest(self) -> str:
        """The variable that leads to the most."""
        sizes: collections.Counter[str] = collections.Counter()
        for entry, path in self._search:
            sizes[describe(path[:2])] += 500 + entry.bytes + 20 * len(entry.items())
        return sizes.most_common(1)[0][0]

    def follow(self, path: Path) -> Any:
        """Raises KeyError if a name on the way is gone, or else another LookupError."""
        (root, key), *steps = path
        if root == "root" and key not in self._roots:
            raise IndexError(f"the module {key}")
        entry = self.frames[key] if root == "frame" else None
        thing: Any = None if entry else self._roots[key]
        for how, key in steps:
            entry = entry or self.survey.find(thing)
            if type(thing) is Lost:
                thing = self._step_through(thing, how, key)
            elif how == "part" and not entry and isinstance(thing, np.ndarray):
                thing = thing.base  # of a view that only a pickle makes
            elif (
                not entry
                or how == "?"
                or (how == "[" and not dict.__contains__(self._dict(entry, key), key))
            ):
                raise IndexError(describe(path))
            elif how == "part":
                if id(thing) not in self._former_items:
                    self._former_items[id(thing)] = saves_of_0_4.state_of(entry)[0]
                thing = self._former_items[id(thing)][key]
            elif how == "type":
                thing = entry.type
            elif how == "[":
                thing = dict.__getitem__(self._dict(entry, key), key)
            elif how == "in":
                thing = self._member(thing, entry.items, key)
            else:
                thing = pairs_in(entry.attributes())[key] if how == "." else entry.item(key)
            entry = None
        return thing

    def _dict(self, entry: _core.Entry, key: Any) -> Any:
        if not is_mere_value(key):  # in a save of 0.4.0, which changes nothing early
            return entry.object
        if id(entry.object) not in self._values:
            self._values[id(entry.object)] = _with_plain_keys(entry.items())
        return self._values[id(entry.object)]

    def _step_through(self, lost: Lost, how: str, key: Any) -> Any:
        if lost._names is None or how == "part":
            raise LostOnTheWay(lost._what)
        if how == "in":
            return self._member(lost, lost._items.copy, key)
        if how == "[":
            return _with_plain_keys(lost._items)[key]
        return lost._items[key] if how in ("at", "#") else lost._names[key or "__class__"]

    def _member(self, owner: object, members: Callable[[], list[Any]], mark: str) -> Any:
        if id(owner) not in self._members:
            self._members[id(owner)] = self._by_marks(members())
        found = self._members[id(owner)].get(mark, [])
        if len(found) != 1:
            raise IndexError(f"the member {mark} of a set")
        return found[0]

    def _by_marks(self, members: Iterable[Any]) -> dict[str, list[Any]]:
        marked = collections.defaultdict(list)
        for member in members:
            marked[self._mark_of(member)].append(member)
        return marked

    def _mark_of(self, member: Any) -> str:
        """It is known by its attributes that are numbers or texts, and a tuple by its items."""
        entry = self.survey.find(member)
        if not entry:
            return repr(member) if is_mere_value(member) else ""
        pairs = pairs_in(entry.attributes()).items()
        marks = sorted(f"{key}={each!r}" for key, each in pairs if is_mere_value(each))
        if issubclass(entry.type, (tuple, frozenset)):
            inner = [*map(self._mark_of, entry.items())]
            marks.append(str(inner if issubclass(entry.type, tuple) else sorted(inner)))
        return f"{entry.type.__name__}({', '.join(marks)})"

    def _all(self) -> Generator[tuple[_core.Entry, Path], None, None]:
        """The shortest first, then those through code or an iterator, then through a set."""
        ways: collections.deque[tuple[Any, Path]] = collections.deque()
        for key, frame in reversed(self.frames.items()):
            ways += self._attributes(frame, (("frame", key),))
        ways += ((thing, (("root", key),)) for key, thing in self._roots.items())
        later, last = ways.__class__(), ways.__class__()
        while ways or later or last:
            thing, path = (ways or later or last).popleft()
            entry = None if id(thing) in self._known else self.survey.find(thing)
            if not entry or len(path) > 1 and self._beyond and self._beyond.find(thing):
                continue
            self._known[id(thing)] = path
            yield entry, path
            if entry.type is Lost:
                continue
            is_roundabout = entry.kind in (kinds.FUNCTION, kinds.ITERATOR) or issubclass(
                entry.type, kinds.WEAK
            )
            queue = later if is_roundabout else ways
            queue += self._attributes(entry, path)
            if issubclass(entry.type, (set, frozenset)):
                for mark, alike in self._by_marks(map(entry.item, entry.followed_items())).items():
                    step = ("in", mark) if len(alike) == 1 else ("?", 0)
                    last += ((member, (*path, step)) for member in alike)
            else:
                queue += (
                    (entry.item(at), (*path, _step_to_item(entry, at)))
                    for at in entry.followed_items()
                )
            ways.append((entry.type, (*path, ("type", 0))))
        self._has_seen_all = True

    @staticmethod
    def _attributes(entry: _core.Entry, path: Path) -> list[tuple[Any, Path]]:
        pairs = pairs_in(entry.attributes()).items()
        return [(value, (*path, (".", name))) for name, value in pairs]


def is_mere_value(key: object) -> bool:
    if type(key) is tuple:
        return all(map(is_mere_value, key))
    return type(key) in (str, int) or kinds.kind_of(type(key)) == kinds.VALUE


def _with_plain_keys(items: list[Any]) -> dict[Any, Any]:
    return {key: value for key, value in zip(items[::2], items[1::2]) if is_mere_value(key)}


def _step_to_item(entry: _core.Entry, at: int) -> tuple[str, Any]:
    if issubclass(entry.type, dict) and at % 2 == 1:
        if is_mere_value(key := entry.item(at - 1)) and key == key:  # no NaN finds its like
            return "[", key
    return "#" if issubclass(entry.type, (list, tuple)) else "at", at
