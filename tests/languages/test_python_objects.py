"""Each kind of object comes through a resume as it would through plain loops."""

import gzip
import importlib
import re
import shutil
import textwrap
import zipfile
from pathlib import Path

import numpy as np
import pytest

from languages.test_python_loops import HOLD
from languages.test_python_variables import LAYOUTS
from local_cluster import run
from scripted import PYTHON, PYTHON_ENV

HEAD = """
import collections, contextvars, ctypes, dataclasses, enum, functools, gzip, io, mmap, os, sys
import time, types, typing, weakref, zipfile
import numpy as np
os.chdir(os.path.dirname(__file__))
sys.path.append(os.path.abspath("site-packages"))
import basin

_MISSING = object()

class _Cell(typing.NamedTuple):
    row: int

class _Health(enum.Enum):
    WELL, ILL = 0, 1

class Phase(enum.Enum):
    DRY = 0

@dataclasses.dataclass(unsafe_hash=True)
class Lake:
    number: int = 0
    level: int = dataclasses.field(default=0, compare=False)

    @functools.cached_property
    def volume(self):
        return 10 * self.level

_DRY = Lake(-1)

class Readings(list):
    __slots__ = ("taken", "alarm")

class Bunch(dict):
    def __init__(self):
        self.__dict__ = self

class Filter:
    def __init__(self, weights):
        self.weights, gain = weights, repr(weights)
        self.apply = lambda: gain

    def __getstate__(self):
        return {"weights": self.weights}

    def __setstate__(self, state):
        self.__init__(state["weights"])

class Filters(Filter, list):
    pass

class ReducedFilter(Filter):
    def __reduce__(self):
        return ReducedFilter, (self.weights,)

class Gauge:
    def __init__(self, number, network):
        self.network, self.facts = network, {"number": number}
        network[self] = number

    def __hash__(self):
        return max(self.facts.values())

class Clock(ctypes.Structure):
    _fields_ = [("time", ctypes.c_double), ("name", ctypes.c_char_p)]
"""

INSTALLED = """
import dataclasses

@dataclasses.dataclass(slots=True)
class Lake:
    level: int = 0

def clock():
    now = 0
    def tick():
        nonlocal now
        now += 1
        return now
    return tick
"""

PANDAS, XARRAY = "import pandas as pd; ", "import xarray as xr; "

# Before the loops, in each superstep `n` of an outer and an inner one, and what is printed at last.
CASES = {
    "installed slots": ("x = basin.Lake()", "x.level += 1", "x"),
    "installed closure": ("x = basin.clock()", "x()", "x()"),
    "private keys": ("x = set()", "x.add(_Cell(len(x)))", "x"),
    "private enum": ("x = collections.Counter()", "x[_Health(n % 2)] += 1", "x"),
    "attribute of an enum": ("Phase.DRY.days = 0", "Phase.DRY.days += 1", "Phase.DRY.days"),
    "constants": (
        "x = []",
        "x += np.ma.masked, _MISSING, np.nan, _DRY",
        "len(x), len({*map(id, x)})",
    ),
    "slots of a list": (
        "x = Readings(); x.taken = x.alarm = 0",
        "x.taken or delattr(x, 'alarm'); x.taken += 1",
        "x.taken, hasattr(x, 'alarm')",
    ),
    "memoryview": ("x = memoryview(bytearray(8)).cast('q')", "x[0] += 1", "x[0]"),
    "record": ("x = np.zeros(1, 'f8,i8')[0]", "x[0] += 1", "x"),
    "objects in records": ("x = np.array([([], 1)], 'O,f8')", "x[0][0].append(n)", "x"),
    "struct": ("x = Clock(0, b'a')", "x.time += 1", "x.time, x.name"),
    "private map": ("x = np.load('cells.npy', mmap_mode='c')", "x += 1", "x.sum()"),
    "read-only between changes": (
        "x = np.zeros(1); x.setflags(False)",
        "x.setflags(True); x += 1; x.setflags(False)",
        "x, x.flags.writeable",
    ),
    "transposed": (
        "x = np.ones((2, 3, 4)).transpose(1, 2, 0); y = None",
        "y = (x + 1)[0] if y is None else y",
        "y.strides, y.base.strides",
    ),
    "window": (
        "x = np.zeros(4); y = None",
        "y = np.lib.stride_tricks.sliding_window_view(x, 3) if y is None else y; x += 1",
        "y.sum(), y.flags.writeable",
    ),
    "bunch": ("x = None", "x = x or Bunch(); x.time = n", "x"),
    "vars of a namespace": (
        "x = types.SimpleNamespace(); w = vars(x); y = None",
        "y = y or types.SimpleNamespace(); z = vars(y); x.n = y.n = n",
        "w.update(a=1), z.update(b=2), x, y",
    ),
    "exception": ("x = ValueError(0)", "x.args = (x.args[0] + 1,)", "x"),
    "property": ("x = property(lambda _, tick=basin.clock(): tick())", "x.fget(0)", "x.fget(0)"),
    "closed text": ("x = io.StringIO()", "x.close(); (y := io.BytesIO()).close()", "x.closed"),
    "viewed bytes": ("x = io.BytesIO(bytes(8)); y = np.frombuffer(x.getbuffer())", "y += 1", "y"),
    "dispatch": ("x = functools.singledispatch(abs); y = 0", "y += x(n) + x(0.5)", "y"),
    "order of a set": ("x = set(range(1, 99))", "x.add(max(x.pop() - 1, 1))", "x.pop(), x"),
    "members of a set": (
        "x = {Lake(0), Lake(1)}",
        "[setattr(y, 'level', y.level + y.number) for y in x]",
        "x",
    ),
    "long chain": (
        "x = [None]",
        "[x.append(Lake(0, x.pop())) for _ in range(1000)]",
        "sum(1 for _ in iter(lambda: x.append(x.pop().level) or x[0], None))",
    ),
    "view of a dict": ("x = {0: []}.values()", "[y.append(n) for y in x]", "x"),
    "context variable": ("x = contextvars.ContextVar('x')", "x.set(x.get(0) + 1)", "x.get()"),
    "weak references": (
        "x, y, z = [Lake()], weakref.WeakSet(), []",
        "x.append(Lake(len(x))); y.add(x[-1]); z.append(weakref.proxy(x[0])); x[0].level += 1",
        "z[0].level, len(y), x.pop(1).number, len(y)",
    ),
    "dropped lists": (
        "x = [Lake(n) for n in range(99)]; y = weakref.WeakSet(x); z = []",
        "x = x[1:]; z.append(len(y))",
        "z, len(y)",
    ),
    "chain map": ("x = {}; y = collections.ChainMap(x)", "x[n] = n", "y"),
    "element": (
        "from xml.etree import ElementTree as t; x = t.Element('a'); y = t.SubElement(x, 'b')",
        "t.SubElement(y, 'c')",
        "len(x[0])",
    ),
    "own pickle": (
        "x = None",
        "x = x or Filter([{1: [2]}, {3}, (collections.deque([4]), Lake(5, [6]))])",
        "x.apply()",
    ),
    "own pickle of a named list": (
        "w = x = y = None",
        "w = w or [1, [2]]; x = x or ReducedFilter(w); y = y or Filters(w)",
        "x.apply(), y.apply(), w is x.weights is y.weights",
    ),
    "own pickle of older parts": (
        "w = {0: np.zeros(1), 1: Lake(), 2: Lake(2)}; x = y = None",
        "y = y or w.pop(2); w[0][0] = w[1].level = 7; x = x or Filter(w)",
        "x.apply(), y",
    ),
    "own pickle in a cycle": (
        "x = []",
        "x.append(Filter([n])); x[-1].weights = x",
        "len(x), all(y.weights is x for y in x)",
    ),
    "own pickle of a key in a cycle": (
        "x = {}; y = None",
        "y = y or Filter(Gauge(7, x))",
        "len(x), x[y.weights]",
    ),
    "text and its buffer": (
        "x = open('rain', encoding='utf-8'); y = x.buffer; z = y.raw",
        "[x.readline() for _ in range(333)]",
        "y.tell(), x.read()",
    ),
    "text and its buffer after next": (
        "y = open('rain', 'rb'); x = io.TextIOWrapper(y, 'utf-8')",
        "[next(x) for _ in range(333)]",
        "y.tell(), x.read()",
    ),
    "buffer after a header": (
        "y = open('rain', 'rb'); x = io.TextIOWrapper(y, 'latin-1'); x.readline()",
        "y.read(3)",
        "y.read(99)",
    ),
    "buffer and its raw file": ("x = open('rain', 'rb'); y = x.raw", "x.read(3333)", "x.read()"),
    "gzip and its file": (
        "x = gzip.open('rain.gz'); y = x.fileobj; v = open('rain.gz', 'rb'); w = gzip.open(v)",
        "x.read(3), w.read(3)",
        "x.read(), w.read()",
    ),
    "gzip": ("x = gzip.open('rain.gz')", "x.read(3)", "x.read(9)"),
    "zip": ("x = zipfile.ZipFile('rain.zip').open('rain')", "x.read(3)", "x.read(9)"),
    "unbuffered": ("x = open('rain', 'rb', 0)", "x.read(3)", "x.read(9)"),
    "open for both": ("x = open('rain', 'r+b')", "x.read(3)", "x.read(9)"),
    "text after next": (
        "x = open('rain', encoding='utf-8'); next(x)",
        "[next(x) for _ in range(333)]",
        "next(x)",
    ),
    "new file": (
        "x = y = None",
        "x = x or open('rain', newline=''); y = y or gzip.open('rain.gz', 'rt'); next(x), next(y)",
        "next(x), next(y)",
    ),
    "unused npz": ("pass", "x = np.load('cells.npz')", "0"),
    "unused row": (PANDAS + "x = pd.DataFrame({'a': [1]})", "y, = x.itertuples()", "0"),
    "subclass of a table": (
        PANDAS + "x = type('Table', (pd.DataFrame,), {})({'a': [0.0]})",
        "x['a'] += 1",
        "x.a[0]",
    ),
    "column of a table": (
        PANDAS + "x = pd.DataFrame({'a': [0.0]}); y = None",
        "y = x.a if y is None else y; x.iloc[0, 0] if n < 3 else x.iloc.__setitem__((0, 0), 1.0)",
        "x.a[0], y[0]",
    ),
    "series": (PANDAS + "x = pd.Series([0])", "x[len(x)] = n; x[0] += 1", "x.tolist()"),
    "part of a dataset": (
        XARRAY + "x = xr.Dataset({'h': ('x', np.zeros(4))}); y = x['h']",
        "y.values = y.values + 1",
        "x.h.values",
    ),
    "opened dataset": (
        XARRAY + "x = xr.open_dataset('rain.nc')",
        "x['rain'] = x.rain + 1",
        "x.rain.values",
    ),
    "netcdf in a superstep": (
        XARRAY + "x = xr.open_dataset('rain.nc'); total = 0",
        "y = x.isel(time=n); z = xr.open_dataset('rain.nc'); total += float(y.rain + z.rain[n])",
        "total",
    ),
    "interpolator": (
        "from scipy.interpolate import interp1d; x = None",
        "x = x or interp1d([0, 4], [0, 8])",
        "x(1)",
    ),
}


def write_inputs(folder, body):
    (folder / "site-packages").mkdir()
    (folder / "site-packages/basin.py").write_text(INSTALLED)
    rain = "".join(f"{day} µm\r\n" for day in range(5000)).encode()
    (folder / "rain").write_bytes(rain)
    (folder / "rain.gz").write_bytes(gzip.compress(rain))
    with zipfile.ZipFile(folder / "rain.zip", "w") as archive:
        archive.writestr("rain", rain)
    np.save(folder / "cells.npy", np.zeros(4))
    np.savez(folder / "cells.npz", np.zeros(4))
    if "rain.nc" in body:
        xarray = importlib.import_module("xarray")
        xarray.Dataset({"rain": ("time", np.arange(4.0))}).to_netcdf(folder / "rain.nc")


@pytest.mark.parametrize("name", CASES)
def test_a_resume_gives_what_plain_loops_give(stop_and_resume, tmp_path, name):
    before, inside, after = CASES[name]
    loops = textwrap.dedent(LAYOUTS["outer"]).replace("INSIDE", "n = step.number; " + inside)
    main = textwrap.indent(f"{before}\n{loops}\njob.print(ascii(({after})))", "    ")
    body = f"{HEAD}\ndef main():\n{main}\nmain()"
    write_inputs(tmp_path, body)
    plain = re.sub(r"(step|inner)\.number", r"\1", body).replace("job.supersteps", "range")
    plain = plain.replace("job.rank", "1").replace("job.print", "print").replace("GO", "'.'")
    (tmp_path / "plain.py").write_text(plain)
    expected = run(*PYTHON, tmp_path / "plain.py")
    assert expected.status == 0, expected.stderr
    result = stop_and_resume(body)
    assert (result.status, result.stdout) == (0, expected.stdout * 2), result.stderr


@pytest.mark.parametrize("pickling", ["pass", "def __getstate__(self): return vars(self)"])
def test_no_attribute_comes_back_from_later_in_its_superstep(stop_and_resume, pickling):
    body = f"""
        class Lake:
            {pickling}

        lake, gauged = Lake(), 0
        for year in job.supersteps(2):
            gauged += not hasattr(lake, "datum")
            lake.datum = 0
            if year.number == 0:
                lake = Lake()
                continue
    """
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + "        job.print(gauged)")
    assert (result.status, result.stdout) == (0, "2\n" * 2), result.stderr


@pytest.mark.parametrize(
    "make", ["lambda cells=cells: 0", "type('Helper', (), {})(); stale.cells = cells"]
)
def test_a_lost_value_hides_no_change_of_a_later_loop(stop_and_resume, make):
    body = f"""
        model = [[[[np.zeros(1)]]]]
        for step in job.once():
            cells = model[0][0][0][0]
            stale = {make}
            del cells
        for step in job.supersteps(3):
            model[0][0][0][0] += 1
    """
    result = stop_and_resume(body + HOLD + "        job.print(model[0][0][0][0])")
    assert (result.status, result.stdout) == (0, "[3.]\n" * 2), result.stderr


@pytest.mark.parametrize("cells", [10_000, 5_000_000])
def test_an_accumulator_that_is_cleared_after_its_loop_is_restored(stop_and_resume, cells):
    """The constant array uses up the time for looks at what has never changed."""
    body = f"""
        table, flux, totals = np.ones(2**24), np.zeros({cells}), []
        for year in job.supersteps(12):
            for step in job.supersteps(2):
                flux += year.number == 11
            totals.append(int(flux[0]))
            flux[:] = 0
            if year.number < 11:
                continue
    """
    end = "        job.print(totals[-2:])"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "[0, 2]\n" * 2), result.stderr


def test_so_it_is_if_it_is_read_only_at_every_boundary(stop_and_resume):
    body = """
        table, flux, totals = np.ones(2**24), np.zeros(10_000), []
        _cells = flux[:]
        flux.flags.writeable = False
        for year in job.supersteps(12):
            for step in job.supersteps(2):
                _cells += year.number == 11
            totals.append(int(flux[0]))
            _cells[:] = 0
            if year.number < 11:
                continue
    """
    end = "        job.print(totals[-2:])"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "[0, 2]\n" * 2), result.stderr


def test_tuples_that_have_ended_or_were_filled_anew_come_back(stop_and_resume):
    """The save needs the values of the outer superstep's start, which it has dropped since."""
    body = """
        class Cell:
            def __init__(self, level):
                self.level = level

        pair, seen = (Cell(0), [0]), []
        for year in job.supersteps(3):
            level, pair = pair[0].level + pair[1][0], None
            for row in zip(map(Cell, range(5)), ([level] for _ in range(5))):
                for step in job.once():
                    seen.append(row[0].level + row[1][0])
            del row
            pair = Cell(level + 1), [year.number]
            if year.number < 2:
                continue
    """
    end = "        job.print(sum(seen))"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "50\n" * 2), result.stderr


def test_closures_that_have_ended_fail_no_restore(stop_and_resume):
    body = """
        def counter(seen):
            count = 0
            def tick():
                nonlocal count
                count += 1
                seen.append(count)
                return sum(seen)
            return tick

        tick, total = counter([]), 0
        for year in job.supersteps(3):
            total += tick()
            scratch = None
            if year.number < 2:
                scratch = counter([year.number])
                continue
            tick = None
    """
    end = "        job.print(total)"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "10\n" * 2), result.stderr


def test_slow_looks_leave_no_doubt_of_an_early_change_before_a_return():
    """One look at the file takes so long that no time is left for more."""
    source = """
        import io, time, numpy as np, polder.saving

        class Slow(io.RawIOBase):
            def readable(self):
                return bool(time.sleep(0.1))

        def solve(job, cells, file):
            for step in job.supersteps():
                cells[step.number] += step.number
                if step.number == 3:
                    return 1

        polder.saving.encode = lambda before, now, *_: print(len(now.doubtful())) or b""
        with polder.Job() as job:
            solve(job, np.zeros(30_000), Slow())
    """
    path = "PYTHONPATH=" + PYTHON_ENV["PYTHONPATH"]
    result = run("env", path, *PYTHON, "-c", textwrap.dedent(source))
    assert (result.status, result.stdout) == (0, "0\n"), result.stderr


def test_what_a_stencils_callback_changes_in_a_loop_is_restored(stop_and_resume):
    body = """
        import os, time
        grid = polder.Stencil(job, "grid", (8, 8), 1, cell_time_ns=1e7)
        level, gauge = grid.field(np.int64), []

        def kernel(cells):
            cells.write(level)[...] = cells.read(level)[1:-1, 1:-1] + 1

        def watch(cells):
            if cells.box[0].start == cells.box[1].start == 0:
                gauge.append(int(cells.read(level)[0, 0]))

        def settle(step):
            if epoch.number == 1 and step.number == 2 and job.rank == 0:
                step.print("holding")
            os.path.exists(GO) or time.sleep(0.05)

        for epoch in job.supersteps(2):
            for steps in 1, 1 + 997 * epoch.number:
                grid.advance(steps, kernel, watches=lambda _: True, watch=watch, settle=settle)
        job.rank or job.print(gauge == [*range(1, 1002)])
    """
    result = stop_and_resume(body)
    assert (result.status, result.stdout) == (0, "True\n"), result.stderr


@pytest.mark.parametrize(
    "inside, after, printed",
    [
        ("herd.pop()", "pass", "[2, 1, 0, 0]"),
        ("pass", "herd = None", "[3, 3, 3, 0]"),
        ("herd = herd[1:]", "pass", "[2, 1, 0, 0]"),
        ("herd = {0: {*herd}} if step.number == 0 else None", "pass", "[3, 0, 0, 0]"),
        ("herd = tuple(herd[1:])", "pass", "[2, 1, 0, 0]"),
        ("herd = ((0, Pair(herd, 1)),) if step.number == 0 else None", "pass", "[3, 0, 0, 0]"),
        ("herd = (lambda it: lambda: it)(herd) if step.number == 0 else 0", "pass", "[3, 0, 0, 0]"),
    ],
)
def test_an_object_ends_when_the_program_drops_it(run_script, inside, after, printed):
    body = f"""
        import collections, weakref

        Pair = collections.namedtuple("Pair", "one other")

        class Animal:
            pass

        def graze():
            herd = [Animal() for _ in range(3)]
            alive, counts = weakref.WeakSet(herd), []
            for step in job.supersteps(3):
                {inside}
                counts.append(len(alive))
                for inner in job.once():
                    pass
            {after}
            return [*counts, len(alive)]

        job.print(graze())
    """
    result = run_script(body, "1")
    assert (result.status, result.stdout) == (0, printed + "\n"), result.stderr


@pytest.mark.parametrize(
    "held, read, change",
    [
        ("gain", "", "tuned.__init__(2)"),
        ("{0: [gain]}", "[0][0]", "tuned.held[0][0] = 2"),
        ("([gain],)", "[0][0]", "tuned.held = ([2],)"),
        ("np.array([gain])", "[0]", "tuned.held[0] = 2"),
        ("Box(gain)", ".gain", "tuned.held.gain = 2"),
        ("Box(gain)", ".gain", "tuned.held = Box(2)"),
    ],
)
def test_no_closure_is_built_from_later_in_its_superstep(stop_and_resume, held, read, change):
    body = f"""
        class Box:
            def __init__(self, gain):
                self.gain = gain

        class Filter:
            def __init__(self, gain):
                self.held, self.apply = {held}, lambda: gain

            def __reduce__(self):
                return Filter, (self.held{read},)

        tuned, total = None, 0
        for year in job.supersteps(2):
            if year.number == 0:
                tuned = Filter(1)
                continue
            total += tuned.apply()
            {change}
    """
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + "        job.print(total)")
    assert (result.status, result.stdout) == (0, "1\n" * 2), result.stderr


def test_a_closure_from_setstate_shares_the_parts_of_its_object(stop_and_resume):
    body = """
        class Counter:
            def __getstate__(self):
                return {"gain": self.gain, "log": self.log}

            def __setstate__(self, state):
                self.gain, self.log = gain, log = state["gain"], state["log"]
                self.count = lambda: log.append(gain * len(log))

        for year in job.supersteps(2):
            if year.number == 0:
                counter = Counter()
                counter.__setstate__({"gain": 3, "log": [7]})
                continue
            counter.count()
            counter.gain = 5
    """
    end = "        job.print(counter.log)"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "[7, 3]\n" * 2), result.stderr


@pytest.mark.parametrize("look_up", ["names[self]", "names.get(self)", "names[self.box]"])
def test_a_class_that_pickles_itself_finds_itself_by_identity(stop_and_resume, look_up):
    body = f"""
        class Box:
            pass

        class Gauge:
            def __getstate__(self):
                return {{"name": {look_up}}}

            def __setstate__(self, state):
                self.tell = lambda: state["name"]

        names = {{}}
        for year in job.supersteps(2):
            if year.number == 0:
                gauge = Gauge()
                gauge.box, gauge.level = Box(), 0
                names[gauge] = names[gauge.box] = "weir"
                gauge.__setstate__({{"name": "weir"}})
                continue
            gauge.level = gauge.box.level = 1
    """
    end = "        job.print(gauge.tell())"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "weir\n" * 2), result.stderr


def test_a_dropped_nest_of_lists_takes_no_deep_stack(run_script):
    body = """
        for step in job.once():
            _nest = None
            for _ in range(300_000):
                _nest = [{0: _nest}]
            _nest = None
    """
    assert run_script(body, "1").status == 0


def test_a_renamed_function_does_not_lose_its_variables_in_silence(stop_and_resume):
    body = """
        import os

        def count():
            total = 0
            for step in job.supersteps(3):
                total += 1
            return total

        if os.path.exists(GO):
            count.__code__ = count.__code__.replace(co_name="renamed")
        total = count()
    """
    result = stop_and_resume(body + HOLD + "        job.print(total)")
    assert result.status == 1 and "variables of `count`" in result.stderr, result


def test_a_file_that_a_superstep_drops_is_written_at_once(run_script, tmp_path):
    body = f"""
        out = open("{tmp_path}/out", "w")
        for step in job.once():
            out.write("all")
            out = None
            step.print(open("{tmp_path}/out").read())
    """
    assert run_script(body, "1").stdout == "all\n"


@pytest.mark.parametrize("newer", ["sys.version_info = 3, 15, 0", "numpy.__version__ = '3.0.0'"])
def test_an_unknown_version_is_refused_at_import(newer):
    path = "PYTHONPATH=" + PYTHON_ENV["PYTHONPATH"]
    result = run("env", path, *PYTHON, "-c", f"import numpy, sys; {newer}; import polder")
    assert result.status == 1 and "ImportError: Polder cannot tell" in result.stderr


@pytest.mark.skipif(
    PYTHON != ["/usr/bin/python3"],
    reason="the save names Debian's interpreter, and has pickles of its libraries",
)
def test_a_job_that_0_4_0_stopped_resumes(start_job, tmp_path):
    directory = shutil.copytree(Path(__file__).parent / "python-0.4.0", tmp_path / "job")
    for name in "model.py", "tides.py":
        shutil.move(directory / name, tmp_path)
    prefix = ["env", "-C", tmp_path, "PYTHONPATH=" + PYTHON_ENV["PYTHONPATH"]]
    expected = run(*prefix, *PYTHON, "model.py").stdout
    assert expected.endswith("\n4 6 3\n")
    options, command = "--shape 1 --accept-changed-program", (*PYTHON, "model.py")
    job = start_job(options, *command, directory=directory, env=PYTHON_ENV, prefix=prefix)
    result = job.finish()
    assert (result.status, result.stdout) == (0, expected), result.stderr
    assert [each["superstep"] for each in job.events() if each["kind"] == "plan"] == [61]
