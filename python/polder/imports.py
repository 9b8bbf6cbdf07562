"""The program's modules that a loop is the first to import.

No survey has seen them as they were then, so their changes are not known. The way back in imports
them again, and gives their variables back each mere value, such as a number. All else in them must
then be as it was saved, or the job fails by name.
"""

from __future__ import annotations

import hashlib
import importlib
import os
import pickle
from enum import Enum
from types import CodeType
from typing import TYPE_CHECKING, Any, NamedTuple, Union

from polder import _core, buffers, kinds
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
        items = [*map(self._name_of, entry.items())]
        form = entry.form
        if isinstance(entry.object, (set, frozenset)):
            items, form = sorted(items), None
        pairs = pairs_in(entry.attributes()).items()
        attributes = sorted((key, self._name_of(value)) for key, value in pairs)
        code = getattr(entry.object, "__qualname__") if entry.kind == kinds.FUNCTION else ""
        # The place of an iterator cannot be compared, so it is like no other.
        place = os.urandom(8) if entry.kind == kinds.ITERATOR else b""
        text = repr((entry.type.__name__, code, place, form, items, attributes))
        digest = hashlib.sha256(text.encode())
        if entry.bytes:
            digest.update(buffers.content_of(entry).tobytes())
        return digest.digest()

    def _name_of(self, part: object) -> str:
        return repr(part) if _is_literal(part) else repr(self.paths.to(part))


def again(saved: Union[str, bytes], opened: _core.Survey, guard: LoopGuard) -> Paths:
    if isinstance(saved, str):
        guard.refuse(saved)
    state: State = pickle.loads(saved)
    modules = {name: importlib.import_module(name) for name in state.values}
    for name, values in state.values.items():
        vars(modules[name]).update(values)
    imported = Imported(list(modules), _core.Survey(), opened)
    if changed := set(state.digests) ^ set(imported.digests()):
        path = min((path for path, _ in changed), key=lambda it: (len(it) == 1, len(it), repr(it)))
        guard.refuse(f"{describe(path)} of the module {path[0][1]}{_REMEDY}")
    return imported.paths


def _is_literal(value: object) -> bool:
    """Code has its address in its text."""
    if type(value) is tuple:
        return all(map(_is_literal, value))
    return isinstance(value, Enum) or is_mere_value(value) and not isinstance(value, CodeType)


def _values_in(names: _core.Entry) -> dict[str, Any]:
    pairs = pairs_in(names.attributes()).items()
    return {key: value for key, value in pairs if _is_literal(value) and not callable(value)}
