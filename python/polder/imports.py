"""The program's modules that a loop is the first to import.

No survey has seen them as they were then, so their changes are not known. The way back in imports
them again, and gives their variables back each mere value, such as a number. All else in them must
then be as it was saved, or the job fails by name.
"""

from __future__ import annotations

import contextlib
import hashlib
import importlib
import os
import pickle
from enum import Enum
from types import CodeType
from typing import TYPE_CHECKING, Any, Callable, NamedTuple, Union

from polder import _core, buffers, kinds, saves_of_0_4
from polder.paths import Path, Paths, describe, is_mere_value, pairs_in

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard

_REMEDY = ", which that loop is the first to import. Import it before the loop"


class State(NamedTuple):
    values: dict[str, dict[str, Any]]  # by module and variable
    digests: list[tuple[Path, bytes]]  # of each object


def between(before: _core.Survey, now: _core.Survey) -> list[str]:
    modules = kinds.programs_modules().items()
    return [name for name, names in modules if now.find(names) and not before.find(names)]


class Imported:
    def __init__(self, modules: list[str], survey: _core.Survey, before: _core.Survey):
        self.paths = Paths(survey, modules, before)
        self._entries = self.paths.every()

    def state(self) -> Union[str, bytes]:
        """A text says why there is none."""
        values = {path[0][1]: _values_in(entry) for entry, path in self._entries if len(path) == 1}
        try:
            return pickle.dumps(State(values, self.digests()))
        except (pickle.PicklingError, AttributeError) as error:
            return f"the module {next(iter(values))}{_REMEDY} ({error})"

    def things(self) -> list[Any]:
        return [entry.object for entry, _ in self._entries]

    def digests(self) -> list[tuple[Path, bytes]]:
        return [(path, self._digest_of(entry)) for entry, path in self._entries]

    def _digest_of(self, entry: _core.Entry) -> bytes:
        form = entry.form if entry.kind == kinds.ARRAY else None
        cells = buffers.content_of(entry) if entry.bytes else None
        return _digest(
            entry, self.paths.to, entry.items(), pairs_in(entry.attributes()), form, cells
        )

    def digests_as_of_0_4(self, paths: list[Path]) -> list[tuple[Path, bytes]]:
        """Of the objects to which those ways of that release lead."""
        entries = {}
        for path in paths:
            with contextlib.suppress(LookupError):
                entries[path] = self.paths.survey.find(self.paths.follow(path))
        ways = {id(entry.object): path for path, entry in entries.items() if entry}
        return [
            (path, _digest(entry, lambda it: ways.get(id(it)), *saves_of_0_4.state_of(entry)))
            for path, entry in entries.items()
            if entry
        ]


def _digest(
    entry: _core.Entry,
    way_to: Callable[[Any], object],
    items: list[Any],
    names: dict[str, Any],
    form: Any,
    cells: Any,
) -> bytes:
    def name_of(part: object) -> str:
        return repr(part if _is_literal(part) else way_to(part))

    items = [*map(name_of, items)]
    if issubclass(entry.type, (set, frozenset)):
        items.sort()
    attributes = sorted((key, name_of(value)) for key, value in names.items())
    code = getattr(entry.object, "__qualname__") if entry.kind == kinds.FUNCTION else ""
    # The place of an iterator cannot be compared, so it is like no other.
    place = os.urandom(8) if entry.kind == kinds.ITERATOR else b""
    digest = hashlib.sha256(
        repr((entry.type.__name__, code, place, form, items, attributes)).encode()
    )
    if cells is not None:
        digest.update(cells.tobytes())
    return digest.digest()


def again(
    saved: Union[str, bytes], opened: _core.Survey, guard: LoopGuard, is_of_0_4: bool
) -> Paths:
    if isinstance(saved, str):
        guard.refuse(saved)
    state: State = pickle.loads(saved)
    modules = {name: importlib.import_module(name) for name in state.values}
    for name, values in state.values.items():
        vars(modules[name]).update(values)
    imported = Imported(list(modules), _core.Survey(), opened)
    ways = [path for path, _ in state.digests]
    digests = imported.digests_as_of_0_4(ways) if is_of_0_4 else imported.digests()
    if changed := set(state.digests) ^ set(digests):
        path = min((path for path, _ in changed), key=lambda it: (len(it) == 1, len(it), repr(it)))
        what = f"{describe(path)} of the module {path[0][1]}"
        if not is_of_0_4:
            guard.refuse(what + _REMEDY)
        guard.refuse_old_save("that kept no objects of a module which a loop imports", [what])
    return imported.paths


def _is_literal(value: object) -> bool:
    """Code has its address in its text."""
    if type(value) is tuple:
        return all(map(_is_literal, value))
    return isinstance(value, Enum) or is_mere_value(value) and not isinstance(value, CodeType)


def _values_in(names: _core.Entry) -> dict[str, Any]:
    pairs = pairs_in(names.attributes()).items()
    return {key: value for key, value in pairs if _is_literal(value) and not callable(value)}
