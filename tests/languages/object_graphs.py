"""Seeded graphs of objects with aliases, changes to them, and a comparison that needs no survey."""

import array
import collections
import ctypes
import dataclasses
import enum
import functools
import io
import random
import types

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

_MISSING = object()
RECORD = np.dtype([("n", "i8"), ("x", "f8")])


class _Phase(enum.IntEnum):
    DRY, WET = 1, 2


@dataclasses.dataclass(unsafe_hash=True)
class _Key:
    number: int
    note: object = dataclasses.field(default=None, compare=False)


class Plain:
    pass


class Other:
    pass


class Slim:
    __slots__ = ("a", "b", "_c")


class Readings(list):
    __slots__ = ("a", "b", "_c")


class Bunch(dict):
    def __init__(self):
        self.__dict__ = self


class Picky:
    def __getstate__(self):
        return {"as it is now": dict(vars(self))}

    def __setstate__(self, state):
        vars(self).update(state["as it is now"])


class Clock(ctypes.Structure):
    _fields_ = [("time", ctypes.c_double), ("laps", ctypes.c_double * 3)]


Pair = collections.namedtuple("Pair", "one two")
WITH_ATTRIBUTES = Plain, Other, Slim, Readings, Bunch, Picky, types.SimpleNamespace
MAPPINGS = dict, collections.OrderedDict, collections.UserDict


def attributes(thing):
    names = [*getattr(thing, "__dict__", ()), *getattr(thing, "__slots__", ())]
    return {name: getattr(thing, name) for name in names if hasattr(thing, name)}


def contents(thing):
    """What it is by itself, and the objects that it holds."""
    if thing is np.ma.masked or thing is _MISSING or thing is np.nan or type(thing) is _Phase:
        return id(thing), []
    if isinstance(thing, np.ndarray):
        form = thing.shape, thing.strides, thing.dtype, thing.flags.writeable
        return (form, [*thing.flat]) if thing.dtype == object else ((form, thing.tobytes()), [])
    if isinstance(thing, (np.void, memoryview, array.array)):
        return thing.tobytes(), []
    if isinstance(thing, (bytearray, Clock, ctypes.Array)):
        return bytes(thing), []
    if isinstance(thing, io.StringIO):
        return (thing.getvalue(), thing.tell()), []
    if isinstance(thing, functools.partial):
        return None, [*thing.args]
    if isinstance(thing, (int, float, str, type(None))):
        return thing, []
    held = [*attributes(thing).values()]
    if isinstance(thing, dict):
        held += [*thing, *thing.values()]
    elif isinstance(thing, (list, tuple, set, frozenset, collections.deque, type({}.values()))):
        held += thing
    return [*attributes(thing)], held


def walk(root):
    """Each object once, in an order that only the graph decides."""
    found, seen = [root], {id(root)}
    for thing in found:
        for part in contents(thing)[1]:
            if id(part) not in seen and type(part) not in (int, str, type(None)):
                seen.add(id(part))
                found.append(part)
    return found


def portrait(root):
    things = walk(root)
    numbers = {id(thing): f"#{at}" for at, thing in enumerate(things)}
    return [
        (type(thing), own, [numbers.get(id(part), part) for part in parts])
        for thing in things
        for own, parts in [contents(thing)]
    ]


def key(draws):
    number = draws.randrange(40)
    keys = 8 * number, (number, 1), _Key(number), frozenset([_Key(number), 8, 16]), _Phase.WET
    return draws.choice(keys)


def fresh(draws, held):
    makers = [
        *WITH_ATTRIBUTES,
        *MAPPINGS,
        *(list, set, Clock, io.StringIO),
        lambda: draws.choice([_MISSING, np.ma.masked, np.nan, _Phase.DRY, 7, "text"]),
        lambda: {key(draws) for _ in range(9)},
        lambda: collections.deque([held], 3),
        lambda: collections.defaultdict(list, a=held),
        lambda: (held, []),
        lambda: Pair(held, {}),
        lambda: functools.partial(print, held),
        lambda: bytearray(32),
        lambda: array.array("d", range(4)),
        lambda: np.arange(6.0),
        lambda: np.arange(24.0).reshape(2, 3, 4).transpose(draws.sample(range(3), 3)) + 1,
        lambda: np.zeros(3, RECORD),
        lambda: np.zeros(3, RECORD)[1],
        lambda: np.full(4, None),
    ]
    return draws.choice(makers)()


def alias(draws, thing):
    """Itself, or another object that shows its state."""
    ways = [lambda: thing]
    if type(thing) is np.ndarray:
        ways += lambda: thing[::-1], lambda: thing.T, lambda: sliding_window_view(thing, 1, 0)
        ways += [lambda: thing[0]] * (thing.dtype == RECORD)
    elif isinstance(thing, (bytearray, array.array, ctypes.Array)):
        ways += lambda: np.frombuffer(thing), lambda: memoryview(thing).cast("B")[8:].cast("d")
    elif isinstance(thing, Clock):
        ways.append(lambda: thing.laps)
    elif isinstance(thing, dict):
        ways.append(thing.values)
    return draws.choice(ways)()


def change(draws, root):
    things = walk(root)
    value = draws.choice([fresh, fresh, alias])(draws, draws.choice(things))
    thing, name, number = draws.choice(things), draws.choice(Slim.__slots__), draws.randrange(1, 99)
    ways = [lambda: root.append(value)]
    if isinstance(thing, WITH_ATTRIBUTES):
        ways += [lambda: setattr(thing, name, value)] * 2
        ways.append(lambda: hasattr(thing, name) and delattr(thing, name))
    if isinstance(thing, (Plain, Other)):
        ways.append(lambda: setattr(thing, "__class__", draws.choice([Plain, Other])))
    if isinstance(thing, (list, collections.deque)):
        ways += lambda: thing.append(value), thing.reverse, lambda: thing and thing.pop()
    if isinstance(thing, MAPPINGS):
        where = name if isinstance(thing, Bunch) else key(draws)
        ways += lambda: thing.update({where: value}), lambda: thing and thing.pop(next(iter(thing)))
    if isinstance(thing, set):
        ways += lambda: thing.add(key(draws)), lambda: thing and thing.pop()
    if isinstance(thing, _Key):
        ways.append(lambda: setattr(thing, "note", value))
    if type(thing) is np.ndarray and thing.flags.writeable:
        cell = value if thing.dtype == object else number
        ways += [lambda: thing.__setitem__(tuple(map(draws.randrange, thing.shape)), cell)] * 3
    if isinstance(thing, (np.void, memoryview, array.array, bytearray, ctypes.Array)):
        ways += [lambda: thing.__setitem__(1, number)] * 3
    if isinstance(thing, Clock):
        ways.append(lambda: setattr(thing, "time", number))
    if isinstance(thing, io.StringIO):
        ways.append(lambda: thing.write(name))
    draws.choice(ways)()


def advance(graphs, stage):
    for seed, root in graphs.items():
        draws = random.Random(f"{seed} {stage}")
        for _ in range(12):
            change(draws, root)


def differences(graphs, stages):
    """From graphs that have been through the same stages with no rollback."""
    twins = {seed: [] for seed in graphs}
    for stage in stages:
        advance(twins, stage)
    for seed in graphs:
        pairs = zip(portrait(graphs[seed]), portrait(twins[seed]))
        yield from [(seed, got, expected) for got, expected in pairs if got != expected][:1]
