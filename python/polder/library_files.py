"""Finds the libraries of Python that write through an open file, with a state of their own."""

from __future__ import annotations

import gc
import sys
from typing import Any

from polder.kinds import is_programs

# Of the standard library. All its other classes hand on at once what they are given.
_WITH_STATE = set("aifc bz2 compression dbm gzip lzma mailbox sunau tarfile wave zipfile".split())
_WITHOUT_STATE = {"polder", "tqdm"}


def libraries_of(files: list[tuple[Any, int]]) -> dict[int, str]:
    """By descriptor, given all layers of the files of `open`, with their descriptors."""
    descriptors = {id(file): descriptor for file, descriptor in files}
    holders = gc.get_referrers(*(file for file, _ in files))
    # An object may have its attributes in a dict.
    for names in (dicts := [each for each in holders if type(each) is dict]):
        descriptors[id(names)] = next(iter(_held_by(names, descriptors)), -1)
    holders += gc.get_referrers(*dicts) if dicts else []
    return {
        descriptor: library
        for holder in holders
        if (library := _library_of(type(holder)))
        for descriptor in _held_by(holder, descriptors)
    }


def _held_by(holder: Any, descriptors: dict[int, int]) -> list[int]:
    return [descriptors[id(each)] for each in gc.get_referents(holder) if id(each) in descriptors]


def _library_of(cls: type) -> str:
    """The program's own class counts only for a base from the standard library, since one from
    another, such as a base for models, says nothing of who writes."""
    for base in cls.__mro__:
        if (package := str(base.__module__).partition(".")[0]) in _WITH_STATE:
            return package
    package = str(cls.__module__).partition(".")[0]
    names = getattr(sys.modules.get(cls.__module__), "__dict__", None)
    is_known = package in sys.stdlib_module_names or package in _WITHOUT_STATE
    return "" if is_known or names is None or is_programs(names) else package
