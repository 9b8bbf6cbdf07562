"""Names each object of a survey by a way to it, which leads to its like in another process."""

from __future__ import annotations

import collections
import types
from typing import Any, Hashable, Iterable, Iterator, Optional, Sequence

from polder import _core, objects

# A root, and then steps: (".", attribute), ("[", key), ("#", index), ("part", place among the
# entry's items), ("type", 0), and ("?", 0) into a set.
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
    forms = {".": ".{}", "[": "[{!r}]", "#": "[{}]", "?": "[...]"}
    name = "".join(forms.get(how, "").format(key) for how, key in path).lstrip(".")
    return f"`{name}`" if name else "a variable"


def is_ordered(path: Path) -> bool:
    """Or else it leads through a set, which has another order in each process."""
    return all(how != "?" for how, _ in path)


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
        self._roots: dict[Hashable, Any] = dict(enumerate(objects.HIDDEN_ROOTS))
        self._roots |= {each.item(0).get("__name__"): each.item(0) for each in survey.frames}
        imported = objects.programs_modules()
        self._roots |= {name: names for name, names in imported.items() if survey.find(names)}
        if modules:
            self.frames, self._roots = {}, {name: imported[name] for name in modules}
        self._known: dict[int, Path] = {}
        self._search = self._all()

    def to(self, thing: object) -> Optional[Path]:
        if id(thing) not in self._known and self.survey.find(thing):
            any(id(thing) in self._known for _ in self._search)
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
        """Raises KeyError if the program no longer has a name on the way, or else IndexError."""
        (root, key), *steps = path
        if root == "root" and key not in self._roots:
            raise IndexError(f"the module {key}")
        entry = self.frames[key] if root == "frame" else None
        thing: Any = None if entry else self._roots[key]
        for how, key in steps:
            entry = entry or self.survey.find(thing)
            if not entry or how == "?" or (how == "[" and key not in thing):
                raise IndexError(describe(path))
            if how == "type":
                thing = type(thing)
            elif how == "[":
                thing = dict.__getitem__(thing, key)
            else:
                thing = pairs_in(entry.attributes())[key] if how == "." else entry.item(key)
            entry = None
        return thing

    def _all(self) -> Iterator[tuple[_core.Entry, Path]]:
        """The shortest first, and those through a set last."""
        ways: collections.deque[tuple[Any, Path]] = collections.deque()
        for key, frame in reversed(self.frames.items()):
            ways += self._attributes(frame, (("frame", key),))
        ways += ((thing, (("root", key),)) for key, thing in self._roots.items())
        unordered: collections.deque[tuple[Any, Path]] = collections.deque()
        while ways or unordered:
            thing, path = (ways or unordered).popleft()
            entry = None if id(thing) in self._known else self.survey.find(thing)
            if not entry or len(path) > 1 and self._beyond and self._beyond.find(thing):
                continue
            self._known[id(thing)] = path
            yield entry, path
            ways += self._attributes(entry, path)
            for at in entry.followed_items():
                step = _step_to_item(entry, at)
                (unordered if step[0] == "?" else ways).append((entry.item(at), (*path, step)))
            ways.append((type(thing), (*path, ("type", 0))))

    @staticmethod
    def _attributes(entry: _core.Entry, path: Path) -> list[tuple[Any, Path]]:
        pairs = pairs_in(entry.attributes()).items()
        return [(value, (*path, (".", name))) for name, value in pairs]


def is_mere_value(key: object) -> bool:
    if type(key) is tuple:
        return all(map(is_mere_value, key))
    return type(key) in (str, int) or objects.kind_of(type(key)) == objects.VALUE


def _step_to_item(entry: _core.Entry, at: int) -> tuple[str, Any]:
    if isinstance(entry.object, dict) and at % 2 == 1 and is_mere_value(entry.item(at - 1)):
        return "[", entry.item(at - 1)
    if isinstance(entry.object, (set, frozenset)):
        return "?", 0
    return "#" if isinstance(entry.object, (list, tuple)) else "part", at
