"""What takes a loop's supersteps, and which of its state lies where no survey can see it.

A `for` statement keeps nothing but variables, and neither does a generator that hands values on.
All else counts as hidden state, unless it is listed here.
"""

from __future__ import annotations

import gc
import inspect
import itertools
import traceback
from types import FrameType, GeneratorType
from typing import Any, Iterable, Iterator, NamedTuple

from polder import _core, kinds
from polder.statement import code_of, doing, statement_at

# These keep nothing from one value to the next. A `map` counts only if it has one source.
_HARMLESS: Any = (
    map,
    filter,
    itertools.chain,
    itertools.filterfalse,
    itertools.starmap,
    itertools.takewhile,
)
_HARMLESS_CALLS = {"any", "all"}
# These have a place, but give nothing more once their source has ended.
_ENDING_WITH_SOURCE = set(
    """enumerate zip map filter islice accumulate pairwise compress dropwhile takewhile filterfalse
    starmap""".split()
)
# These keep what they gather only in their result, which the program may drop.
_GATHERING_CALLS = set("sum list tuple set dict sorted max min deque".split())
_HANDING_ON = "FOR_ITER", "SEND", "YIELD_FROM"

_wrappers_by_site: dict[Any, set[str]] = {}


class Hidden(NamedTuple):
    all: list[str]
    for_good: list[str]  # what counts also once the loop has ended


def is_generator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR)


def askers(frame: FrameType) -> list[FrameType]:
    """From the inside out: the iterators that hand a superstep on, and their user."""
    frames = [frame]
    while frame.f_back and _hands_on(frame, frame.f_back):
        frames.append(frame := frame.f_back)
    return frames


def _hands_on(frame: FrameType, caller: FrameType) -> bool:
    if doing(frame) == "FOR_ITER":
        return is_generator(frame) and statement_at(frame.f_code, frame.f_lasti).yields
    return is_generator(frame) or "__next__" in (frame.f_code.co_name, caller.f_code.co_name)


def hidden_in(guard: object, caller: FrameType, is_direct: bool, is_resumed: bool) -> Hidden:
    frames = askers(caller)
    for_good = [*filter(None, map(_kept_by, frames))]
    if is_direct:
        return Hidden(for_good, for_good)
    # The search reads all objects, so a site is searched only once, and when a rollback enters it.
    site = tuple((frame.f_code, frame.f_lasti) for frame in frames), is_resumed
    if site not in _wrappers_by_site:
        _wrappers_by_site[site] = _names_of(list(_compiled_wrappers(guard, frames[:-1])))
    names = _wrappers_by_site[site]
    goes_on = names - _ENDING_WITH_SOURCE or any(
        map(_may_yield_later, filter(is_generator, frames[:-1]))
    )
    places = [f"the place of {name}()" for name in sorted(names - {"chain"})]
    return Hidden(places + for_good, places + for_good if goes_on else for_good)


def _names_of(wrappers: list[Any]) -> set[str]:
    """Of those that have a place, and of `chain`, which lets them outlast the loop."""
    return {
        type(each).__name__
        for each in wrappers
        if type(each) not in _HARMLESS
        or type(each) is itertools.chain
        or type(each) is map
        and len([*_sources_of(each)]) > 1
    }


def _may_yield_later(frame: FrameType) -> bool:
    code = code_of(frame.f_code)
    return code.may_yield_after(code.place(frame.f_lasti))


def _kept_by(frame: FrameType) -> str:
    """What it has on the interpreter's stack, or in the compiled function that it is calling."""
    code = code_of(frame.f_code)
    at = code.place(frame.f_lasti)
    if doing(frame) in _HANDING_ON:
        return "the value of its comprehension" if _gathers(frame) else ""
    callee = code.callee(at)
    if callee == "next":
        is_counted = frame.f_code.co_name != "__next__" and _is_in_plain_for(frame)
        return "the place of the `for` around next()" if is_counted else ""
    is_dropped = callee in _GATHERING_CALLS and code.name_of_result(at).startswith("_")
    if is_dropped or callee in _HARMLESS_CALLS:
        return ""
    return f"the value of {callee}()" if callee else f"what line {frame.f_lineno} gathers from it"


def _gathers(frame: FrameType) -> bool:
    """Whether it runs a comprehension whose value the program uses."""
    if (
        doing(frame) != "FOR_ITER"
        or not (statement := statement_at(frame.f_code, frame.f_lasti)).gathers
    ):
        return False
    if not frame.f_code.co_name.endswith("comp>") or not frame.f_back:
        return not statement.name_of_result().startswith("_")
    code = code_of(frame.f_back.f_code)
    return not code.name_of_result(code.place(frame.f_back.f_lasti)).startswith("_")


def _is_in_plain_for(asker: FrameType) -> bool:
    """Which would start over, while the loop goes on from its save."""
    for frame, _ in traceback.walk_stack(asker):
        code = code_of(frame.f_code)
        at = code.place(frame.f_lasti)
        if any(at in each.body and not each.runs_supersteps for each in code.statements):
            return True
        if is_generator(asker):  # its user is judged by itself
            break
    return False


def _compiled_wrappers(guard: object, frames: list[FrameType]) -> Iterator[Any]:
    """The compiled iterators that hold the loop, or anything that is asking it for a superstep."""
    everything = gc.get_objects()
    classes = {cls for cls in set(map(type, everything)) if kinds.is_compiled_iterator(cls)}
    iterators = [
        each for each in everything if type(each) in classes and type(each) is not GeneratorType
    ]
    del everything  # which may hold this frame
    methods = (frame for frame in frames if frame.f_code.co_name == "__next__")
    asking = {id(_core.variables_of(frame).get(frame.f_code.co_varnames[0])) for frame in methods}

    def is_asking(part: Any) -> bool:
        if type(part) is GeneratorType:
            return part.gi_running and part.gi_frame in frames
        return id(part) in asking or type(part) is _core.Loop and part.guard is guard

    while found := [
        it for it in iterators if id(it) not in asking and any(map(is_asking, _sources_of(it)))
    ]:
        asking.update(map(id, found))
        yield from found


def _sources_of(iterator: Any) -> Iterable[Any]:
    """Any other tuple holds values that it has given, or will."""
    parts = gc.get_referents(iterator)
    has_many = isinstance(iterator, (map, zip, itertools.zip_longest))
    return next(each for each in parts if type(each) is tuple) if has_many else parts
