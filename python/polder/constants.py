"""Objects that a module holds under a name which no survey reads, such as `_MISSING` or `np.nan`.

A loop that stores one has not made it, so it must not come back as a copy.
"""

from __future__ import annotations

import copyreg
import functools
import importlib
import io
import pickle
import sys
import types
from typing import Any, NamedTuple, Optional

from polder import kinds

_Name = tuple[str, str]  # of a module, and within it


class Constant(NamedTuple):
    """A loop may have given the name another object, so it counts only for one of that likeness."""

    module: str
    name: str
    likeness: Any  # its pickle, if it has one

    def find(self) -> Any:
        """Raises LookupError if there is none."""
        try:
            thing = _named(importlib.import_module(self.module), self.name)
        except ImportError as error:
            raise LookupError(self.module) from error
        if thing is None or _likeness_of(thing) != self.likeness:
            raise LookupError(self.name)
        return thing


class Constants:
    @functools.cached_property
    def _of_program(self) -> dict[int, _Name]:
        modules = kinds.programs_modules().items()
        return {
            id(thing): (module, name)
            for module, names in modules
            for name, thing in [*names.items()]
            if str(name).startswith("_")
        }

    def of(self, thing: Any) -> Optional[Constant]:
        where = self._of_program.get(id(thing)) or _of_libraries(len(sys.modules)).get(id(thing))
        if isinstance(thing, (type, types.FunctionType)) and has_name(thing):
            where = thing.__module__, thing.__qualname__
        if not where or _named(sys.modules.get(where[0]), where[1]) is not thing:
            return None
        likeness = _likeness_of(thing)
        return Constant(*where, likeness) if likeness else None


@functools.lru_cache(maxsize=1)
def _of_libraries(_count: int) -> dict[int, _Name]:
    return {
        id(thing): (module, name)
        for module, each in [*sys.modules.items()][::-1]
        if issubclass(type(each), types.ModuleType)
        and not kinds.is_programs(names := object.__getattribute__(each, "__dict__"))
        for name, thing in [*names.items()]
        if type(thing) not in (str, int, type, types.ModuleType, types.BuiltinFunctionType)
    }


def _likeness_of(thing: Any) -> Any:
    if isinstance(thing, (type, types.FunctionType)):
        code = getattr(thing, "__code__", None)
        is_closure = "<locals>" in thing.__qualname__ and isinstance(code, types.CodeType)
        return (
            None
            if is_closure
            else (thing.__qualname__, getattr(code, "co_code", None), _literals_in(code))
        )
    pickler = pickle.Pickler(file := io.BytesIO(), 5)
    pickler.fast = True  # so that it does not tell which parts are one object
    try:
        pickler.dump(thing)
    except Exception:
        return type(thing).__name__ if kinds.kind_of(type(thing)) == kinds.OPAQUE else None
    return file.getvalue()


def _literals_in(code: Any) -> str:
    return repr(
        [each for each in getattr(code, "co_consts", ()) if type(each) in (int, float, str)]
    )


def _named(module: Any, name: str) -> Any:
    return functools.reduce(lambda owner, part: getattr(owner, part, None), name.split("."), module)


def has_name(code: Any) -> bool:
    """Whether a pickle finds that class or function."""
    return _named(sys.modules.get(code.__module__), code.__qualname__) is code


def has_pickle(thing: Any) -> bool:
    """By itself: its parts may have none."""
    if isinstance(thing, pickle.PickleBuffer) or thing is None:
        return True
    try:
        reduce = copyreg.dispatch_table.get(type(thing))
        if isinstance(reduce(thing) if reduce else thing.__reduce_ex__(5), str):
            pickle.dumps(thing)
    except (RecursionError, MemoryError):
        raise
    except Exception:
        return False
    return True
