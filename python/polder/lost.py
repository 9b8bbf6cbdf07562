"""The placeholder of a value that no save can hold."""

from __future__ import annotations

import sys
import traceback
from typing import TYPE_CHECKING, Any, NoReturn, Optional

if TYPE_CHECKING:
    from polder.loop_guard import LoopGuard

NO_WAY = ", which cannot be restored"
TOO_LATE = ", whose value at the start of that superstep is not known"


class Lost:
    """Most are never looked at again. But a later loop may have named an object by a way through
    one, so it keeps the parts that the value had, if the save tells them."""

    _guard: LoopGuard
    _what: str
    _is_its_own_key: bool  # the value was equal to no other, so no look-up can miss it
    _names: Optional[dict[Any, Any]] = None
    _items: list[Any] = []

    def __init__(self, guard: LoopGuard, what: str, is_its_own_key: bool = False):
        vars(self).update(_guard=guard, _what=what, _is_its_own_key=is_its_own_key)

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        self._guard.refuse(self._what)

    def _use(self, *_: object, **__: object) -> Any:
        """A finalizer may close what is gone already."""
        if all(
            frame.f_code.co_name != "__del__" for frame, _ in traceback.walk_stack(sys._getframe())
        ):
            self._refuse()
        return self

    __getattr__ = __call__ = __enter__ = __exit__ = _use

    def __bool__(self) -> bool:
        return self._use() is not self

    def __hash__(self) -> int:
        return id(self) if self._is_its_own_key else self._refuse()

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """isinstance() asks for this, and is a use too, unless Polder is the one that asks."""
        frame = sys._getframe(1)
        while frame.f_back and frame.f_globals.get("__name__") == "abc":
            frame = frame.f_back
        return Lost if frame.f_globals.get("__package__") == "polder" else self._refuse()


_USES = """setattr delattr len iter next getitem setitem delitem contains str repr format
    int float index array neg abs eq ne lt le gt ge add sub mul truediv floordiv mod pow radd rsub
    rmul rtruediv rfloordiv rmod rpow"""
for _each in _USES.split():
    setattr(Lost, f"__{_each}__", Lost._refuse)
