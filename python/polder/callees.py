"""The functions and objects of a program that some of its names lead to."""

from __future__ import annotations

import functools
import os
import sys
import sysconfig
from types import (
    BuiltinMethodType,
    CodeType,
    FrameType,
    FunctionType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Callable, Collection, Iterable, Iterator, Mapping, Optional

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


@functools.cache
def _names_in(function: CodeType) -> set[str]:
    code = code_of(function)
    names = code.names_read(range(len(code.all))) & {*function.co_names}
    return names.union(*(_names_in(each) for each in function.co_consts if type(each) is CodeType))


class Search:
    """Looks up each name that it meets in each object that it meets, as any may be passed on.
    It does not follow the names in `closed` functions."""

    def __init__(
        self, names: Iterable[str], frames: list[FrameType], closed: Collection[CodeType] = ()
    ):
        self._names = {*names, "__call__", "__enter__", "__exit__"}
        self._spaces: list[Mapping[str, object]] = [
            space for frame in frames for space in (frame.f_globals, frame.f_locals)
        ]
        self._file = frames[0].f_code.co_filename
        self._closed = closed
        self._seen: dict[int, object] = {}
        self.functions: set[CodeType] = set()
        count = -1
        while len(self._seen) > count:
            count = len(self._seen)
            for _, value in self.named():
                self._visit(value)

    def named(self) -> list[tuple[str, object]]:
        spaces = {id(space): space for space in self._spaces}.values()
        return [(name, space[name]) for space in spaces for name in self._names & space.keys()]

    def has(self, name: str) -> bool:
        return name in self._names

    def objects(self) -> Iterable[object]:
        return self._seen.values()

    def finds_store(self, test: Test) -> bool:
        """Whether the test holds somewhere in the functions."""
        return any(_stores(function, test) for function in self.functions) or any(
            value.__name__ in CHANGING_CALLS and isinstance(value.__self__, (list, set, dict))
            for value in self.objects()
            if type(value) is BuiltinMethodType
        )

    def storing_functions(self) -> set[CodeType]:
        return {function for function in self.functions if _stores(function, Code.stores_outside)}

    def _visit(self, value: object) -> None:
        if id(value) in self._seen:
            return
        self._seen[id(value)] = value
        if isinstance(value, FunctionType) and _is_program(value.__code__.co_filename, self._file):
            if value.__code__ in self._closed:
                return
            self.functions.add(value.__code__)
            self._names.update(_names_in(value.__code__))
            self._spaces.append(value.__globals__)
        self._spaces += self._spaces_of(value)
        for part in _parts_of(value):
            self._visit(part)

    def _spaces_of(self, value: object) -> list[Mapping[str, object]]:
        if isinstance(value, ModuleType):
            return [vars(value)] if self._is_own(value) else []
        if type(value) is SimpleNamespace:
            return [vars(value)]
        kinds = (value if isinstance(value, type) else type(value)).__mro__
        own = [vars(kind) for kind in kinds if self._is_own(sys.modules.get(kind.__module__))]
        return [*own, getattr(value, "__dict__", {})] if own else []

    def _is_own(self, module: object) -> bool:
        names = getattr(module, "__dict__", {})
        file = names.get("__file__")
        return _is_program(file, self._file) if file else "__path__" in names


def _parts_of(value: object) -> Iterator[object]:
    if isinstance(value, FunctionType):
        yield from (*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values())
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


def frames_from(frame: FrameType) -> list[FrameType]:
    """That one, and those of the program that have called it."""
    frames, file = [frame], frame.f_code.co_filename
    caller: Optional[FrameType] = frame
    while caller := caller and caller.f_back:
        frames += [caller] if _is_program(caller.f_code.co_filename, file) else []
    return frames
