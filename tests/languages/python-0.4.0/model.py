"""0.4.0 stopped this in its last loop, and left m0/. It has each form of that release's saves."""

import collections
import enum
import functools
import io
import os
import random
import time
import types

import numpy as np
import pandas
import scipy.sparse
import xarray

import polder


class Phase(enum.Enum):
    DRY, WET = 1, 2


class Slim:
    __slots__ = ("rows", "count", "unset")

    def __init__(self):
        self.rows, self.count = [], 0


class Table(pandas.DataFrame):
    _metadata = ["count_of_days"]


def counter():
    count = 0

    def bump():
        nonlocal count
        count += 1
        return count

    return bump


def make():
    cells = np.zeros((2, 3), order="F")
    return types.SimpleNamespace(
        slim=Slim(),
        row=cells[1],
        cells=cells,
        shaped=np.arange(12),
        objects=np.array([None, []], object),
        raw=np.frombuffer(bytearray(16)),
        phases={Phase.DRY: [], Phase.WET: []},
        seen=set(),
        last=collections.deque(maxlen=2),
        text=io.StringIO(),
        draws=(np.random.default_rng(1), random.Random(1)),
        note=functools.partial(list.append, []),
        table=pandas.DataFrame({"a": [0.0, 1.0], "b": [1, 2]}),
        grown=pandas.DataFrame({"a": [0.0]}),
        fields=xarray.Dataset({"h": ("x", np.zeros(2)), "u": ("x", np.zeros(2))}, {"x": [4, 5]}),
        matrix=scipy.sparse.eye(2).tocsr(),
        settings=collections.ChainMap({}, {"dt": 1}),
    )


def change(it, n):
    it.slim.rows.append(n)
    it.slim.count += 1
    it.row += 1
    it.shaped.shape = -1, n % 3 + 1
    it.objects[1].append(n)
    it.raw += 1
    it.phases[Phase.WET].append(n)
    it.seen.add(n)
    it.last.append(n)
    it.text.write("a")
    it.note([each.random() for each in it.draws])
    it.table.iloc[0, 0] += 1
    it.grown.loc[len(it.grown)] = n
    it.fields.h.values += 1
    it.fields["u"] = it.fields.u + 2
    it.matrix.data += 1
    it.settings["dt"] += 1


def show(it):
    arrays = it.cells, it.shaped, it.objects, it.raw, it.table.values, it.grown.values
    arrays += it.fields.to_array().values, it.matrix.toarray()
    plain = it.slim.rows, it.slim.count, it.phases, it.seen, it.last, it.note.args, it.settings
    return [each.tolist() for each in arrays], plain, it.text.getvalue()


with polder.Job() as job:
    old, bump, file, own = make(), counter(), open(__file__, "rb"), Table({"a": [1]})
    grid = polder.Stencil(job, "grid", (4, 4), 1)
    level = grid.field(np.float64)
    for step in job.supersteps(3):
        change(old, step.number)
        new, own.count_of_days = make(), bump()
        file.read(2)
        import tides

        tides.tick()
        heights = tides.Gauge.heights
    for epoch in job.supersteps(3):
        change(old, epoch.number)
        grid.advance(2, lambda cells: cells.write(level).fill(1))
        for step in job.supersteps(2):
            change(new, step.number)
        for step in job.supersteps(400 * (epoch.number == 2)):
            time.sleep(float(os.environ.get("PAUSE", 0)))
    for each in old, new:
        change(each, 7)
        job.print(show(each))
    job.print(tides.now, heights is tides.Gauge.heights)
    job.print(bump(), file.tell(), own.count_of_days)
