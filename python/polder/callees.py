"""Whether the functions that a loop's body can reach store anything outside their frames."""

from __future__ import annotations

import functools
import os
import sys
import sysconfig
from types import BuiltinMethodType, CodeType, FrameType, FunctionType, MethodType, ModuleType
from typing import Callable, Iterable, Iterator, Mapping

from polder.bytecode import CHANGING_CALLS, Code, code_of

Test = Callable[[Code, int], bool]  # of an instruction

_PACKAGE_FOLDERS = ("site-packages", "dist-packages")
_LIBRARIES = (sysconfig.get_path("stdlib") + os.sep, os.path.dirname(__file__) + os.sep, "<frozen")
_LONGEST_LIST = 64  # of callbacks


def _package_of(file: str) -> str:
    """Empty unless it is an installed one."""
    parts = file.split(os.sep)
    return next((name for up, name in zip(parts, parts[1:]) if up in _PACKAGE_FOLDERS), "")


@functools.cache
def _is_program(file: str, loops_file: str) -> bool:
    """What a library stores, as a progress bar or a logger does, is no result."""
    package = _package_of(file)
    return package == _package_of(loops_file) if package else not file.startswith(_LIBRARIES)


@functools.cache
def _stores(function: CodeType, test: Test) -> bool:
    code = code_of(function)
    inner = (each for each in function.co_consts if isinstance(each, CodeType))
    return any(test(code, at) for at in range(len(code.all))) or any(
        _stores(each, test) for each in inner
    )


def _names_in(function: CodeType) -> Iterator[str]:
    yield from function.co_names
    for each in function.co_consts:
        yield from _names_in(each) if isinstance(each, CodeType) else ()


class _Search:
    """Looks up each name that it meets in each object that it meets, as any may be passed on."""

    def __init__(self, names: Iterable[str], frame: FrameType, test: Test):
        self._names = {*names, "__call__", "__enter__", "__exit__"}
        self._spaces: list[Mapping[str, object]] = [frame.f_globals, frame.f_locals]
        self._file = frame.f_code.co_filename
        self._test = test
        self._seen: dict[int, object] = {}

    def finds_store(self) -> bool:
        while True:
            count = len(self._seen)
            found = [space[name] for space in self._spaces for name in self._names & space.keys()]
            if any(map(self._visit, found)):
                return True
            if len(self._seen) == count:
                return False

    def _visit(self, value: object) -> bool:
        if id(value) in self._seen:
            return False
        self._seen[id(value)] = value
        if isinstance(value, BuiltinMethodType):
            return value.__name__ in CHANGING_CALLS and isinstance(
                value.__self__, (list, set, dict)
            )
        if isinstance(value, FunctionType) and _is_program(value.__code__.co_filename, self._file):
            if _stores(value.__code__, self._test):
                return True
            self._names.update(_names_in(value.__code__))
            self._spaces.append(value.__globals__)
        self._spaces += self._spaces_of(value)
        return any(map(self._visit, _parts_of(value)))

    def _spaces_of(self, value: object) -> list[Mapping[str, object]]:
        if isinstance(value, ModuleType):
            return [vars(value)] if self._is_own(value) else []
        kinds = (value if isinstance(value, type) else type(value)).__mro__
        own = [vars(kind) for kind in kinds if self._is_own(sys.modules.get(kind.__module__))]
        return [*own, getattr(value, "__dict__", {})] if own else []

    def _is_own(self, module: object) -> bool:
        names = getattr(module, "__dict__", {})
        file = names.get("__file__")
        return _is_program(file, self._file) if file else "__path__" in names


def _parts_of(value: object) -> Iterator[object]:
    if isinstance(value, FunctionType):
        for cell in value.__closure__ or ():
            try:
                yield cell.cell_contents
            except ValueError:  # it is not set yet
                pass
    elif isinstance(value, MethodType):
        yield from (value.__func__, value.__self__)
    elif isinstance(value, (staticmethod, classmethod)):
        yield value.__func__
    elif isinstance(value, functools.partial):
        yield from (value.func, *value.args, *value.keywords.values())
    elif isinstance(value, (list, tuple, dict)) and len(value) <= _LONGEST_LIST:
        items = value.values() if isinstance(value, dict) else value
        yield from (item for item in items if not isinstance(item, (list, tuple, dict)))


def any_stores(names: Iterable[str], frame: FrameType, test: Test) -> bool:
    """Whether the test holds somewhere in a function that these names lead to from that frame."""
    return _Search(names, frame, test).finds_store()
