"""Whatever takes a loop's supersteps comes through a resume, or is named, also in a calm run."""

import textwrap

import pytest

from local_cluster import run
from scripted import PYTHON_ENV, script

HEAD = """
import contextlib, io, itertools, os, time

def levels(count=1000):
    for step in job.supersteps(count):
        if step.number == 3 and job.rank == 0:
            step.print("holding")
        count < 3 or os.path.exists(GO) or time.sleep(0.05)
        yield 1

def phases():
    yield from levels(2)
    yield 1

def members():
    for count in 2, 998:
        total = 0
        for level in levels(count):
            total += level
        yield total

@contextlib.contextmanager
def superstep():
    for step in job.once():
        yield step

x = 0
"""
THEN_HOLD = "\nfor _ in levels(): pass"


@pytest.mark.parametrize(
    "use",
    [
        "for y in map(abs, filter(None, levels())): x += y",
        "for y in itertools.chain([0], levels()): x += y",
        "y = levels()\nwhile next(y, 0): x += 1",
        "x = sum(members())",
        "for y in enumerate(members()): x += y[1]",
        "list(levels()); x = 1000",
        "_all = [y for y in levels()]; x = 1000",
        "for x, y in enumerate(levels(2), 999): pass" + THEN_HOLD,
    ],
)
def test_a_harmless_consumer_goes_on(stop_and_resume, use):
    result = stop_and_resume(f"{HEAD}{use}\njob.print(x)")
    assert (result.status, result.stdout) == (0, "1000\n" * 2), result.stderr


@pytest.mark.parametrize(
    "use, named",
    [
        ("x = list(levels())", "the value of list()"),
        ("x = [y for y in levels()]", "the value of its comprehension"),
        ("x = np.fromiter(levels(), float)", "what line"),
        ("x = [*levels()]", "what line"),
        ("x = []; x.extend(levels())", "what line"),
        ("for x in itertools.accumulate(levels()): pass", "the place of accumulate()"),
        ("y = enumerate(levels())\nfor x in y: pass", "the place of enumerate()"),
        ("for x in map(max, levels(), range(2000)): pass", "the place of map()"),
        ("for x in enumerate(phases()): pass" + THEN_HOLD, "the place of enumerate()"),
        ("y = levels()\nfor x in range(1001): next(y, 0)", "the place of the `for` around next()"),
        ("y = levels()\nx = next(y)\nfor z in y: pass", "which of several lines"),
        ("with superstep(): x = 1" + THEN_HOLD, "which of several lines"),
        ("import re; y = re.finditer('.', 'abc')\nfor z in levels(2): next(y)" + THEN_HOLD, "`y`"),
        ("y = os.scandir(np.__path__[0])\nfor z in levels(2): next(y)" + THEN_HOLD, "`y`"),
        ("y = np.ndindex(99, 99); next(y)\nfor z in levels(): x = next(y)", "`y"),
        (
            "import pandas; y = pandas.read_csv(io.StringIO('1\\n' * 9), chunksize=1)\n"
            "for z in levels(2): next(y)" + THEN_HOLD,
            "`y`",
        ),
    ],
)
def test_hidden_state_is_named_early_and_fails_a_resume(stop_and_resume, tmp_path, use, named):
    body = f"{HEAD}def main():\n{textwrap.indent(use, '    ')}\nmain()"
    variables = [f"{name}={value}" for name, value in PYTHON_ENV.items()]
    calm = run("env", *variables, *script(tmp_path, body.replace("GO", "'.'")))
    assert calm.status == 0 and f"RuntimeWarning: this loop changes {named}" in calm.stderr
    result = stop_and_resume(body)
    assert result.status == 1 and "hidden state" in result.stderr, result.stderr
    assert f" changes {named}" in result.stderr.partition("hidden state")[2]
