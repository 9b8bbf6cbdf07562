"""A cache for facts about classes, which need have no hash."""

import functools
from typing import Any, Callable, TypeVar

Fact = TypeVar("Fact")


def per_class(tell: Callable[[Any], Fact]) -> Callable[[Any], Fact]:
    known: dict[int, tuple[Fact, type]] = {}

    @functools.wraps(tell)
    def remembered(cls: Any) -> Fact:
        if id(cls) not in known:
            known[id(cls)] = tell(cls), cls
        return known[id(cls)][0]

    return remembered
