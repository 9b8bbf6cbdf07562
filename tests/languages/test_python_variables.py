"""What a Python loop does to variables outlasts a rollback, or the job fails and names them."""

import re
import shutil
import textwrap
from pathlib import Path

import pytest

from languages.test_python_loops import HOLD
from local_cluster import SANITIZER, program, run, wait_until
from scripted import PYTHON, PYTHON_ENV, script

HELPERS = """
import collections, dataclasses, enum, fractions, functools, hashlib, io, itertools, logging
import os, random, threading, time, types, warnings
warnings.filterwarnings("ignore", "Setting the (shape|dtype) on a NumPy array", module="__main__")
class Model:
    made = 0
    def __init__(self):
        self.time, self.rows, self._secret = 0.0, [], 7
    def tick(self):
        self.time += self._secret
        Model.made += 1

class Shy:
    _made = 0
    def __init__(self):
        self._time, self.__rows, self._cells = 0, [], np.zeros(1)
    def tick(self):
        self._time += 1
        self.__rows.append(self._time)
        self._cells += 1
        Shy._made += 1
        return self._time, sum(self.__rows), self._cells, Shy._made

class Slim:
    __slots__ = ("count", "_count")

@dataclasses.dataclass(frozen=True)
class Key:
    number: int

class Phase(enum.Enum):
    DRY, WET = 1, 2

def counter():
    count = 0
    def bump():
        nonlocal count
        count += 1
        return count
    return bump

ticks = 0
def tick(seen=[]):
    global ticks
    ticks += 1
    seen.append(ticks)
    return len(seen)
"""

# Before the loop, in each superstep `n`, and what is printed after it.
CASES = [
    ("x = 0", "x += n", "x"),
    ("pass", "x = n", "x"),
    ("x = None", "x = n if n == 1 else x", "x"),
    ("x = 1", "exec('pass'); y = x; x = x * 3 % 1009", "x, y"),
    ("x = []", "x.append(n)", "sum(x), len(x)"),
    ("x = [0, 0]", "x[n % 2] += 1", "x"),
    ("x = [[], []]", "[y.append(n) for y in x]", "[len(y) for y in x]"),
    ("x = {'dt': 1}", "x['t'] = x.get('t', 0) + x['dt']", "x"),
    ("x = {1: 1, 2: 2}", "y = next(iter(x)); x[y] = x.pop(y) + 1", "x"),
    ("x = {}", "x.setdefault(n % 2, []).append(n)", "sum(x[0]), sum(x[1])"),
    ("x = set()", "x.add(Key(n % 7))", "sorted(y.number for y in x), Key(1) in x"),
    ("x = collections.deque(maxlen=2)", "x.append(n)", "x"),
    ("x = collections.Counter()", "x[n % 3] += 1", "x"),
    ("x = collections.defaultdict(list)", "x[n % 2][:] = [n]", "dict(x)"),
    ("x = collections.OrderedDict(a=1, b=2, c=3)", "x.move_to_end(next(iter(x)))", "list(x)"),
    ("x = np.zeros(2)", "x[n % 2] = n", "x"),
    ("x = np.zeros(2)", "y = x + 1; x[:] = y", "x, y"),
    ("x = np.zeros(3)", "np.add(x[1:], 1, out=x[1:]); np.add.at(x, 0, 2)", "x"),
    ("x = np.zeros((2, 2))", "y = x[n % 2]; y += 1", "y.fill(9), x.tolist()"),
    ("x = np.zeros((4, 2), order='F')[::2]", "x += 1", "x.base.tolist()"),
    ("x = np.zeros(2); y = np.ones(2)", "y[:] = x + 1; x, y = y, x", "x, y"),
    ("x = np.zeros(2); y = [x]", "x = x + 1; y[0] = x", "x, y[0] is x"),
    ("x = np.zeros(2)", "x = x + 1; y = x[1:]", "y.fill(0), x"),
    ("x = np.zeros(1)", "n or x.flags.writeable and (x.fill(1), x.setflags(False))", "x"),
    ("x = np.zeros(30_000)", "x[n] += n", "x.sum()"),
    ("x = np.zeros(2, 'i4,f8')", "x['f1'] += 1", "x"),
    ("x = np.zeros(2, 'i4,f8'); y = x[0]", "y['f1'] += 1; y = x[n % 2]", "y.__setitem__(0, 7), x"),
    ("x = np.array([None, []], object)", "x[0] = n; x[1].append(n)", "x[0], len(x[1])"),
    ("x = np.ma.zeros(3)", "x[0] += 1; x[1] = np.ma.masked", "x.tolist()"),
    ("x = np.random.default_rng(1)", "x.random()", "x.random()"),
    ("x = np.random.RandomState(1)", "x.normal()", "x.normal()"),
    ("x = np.random.SeedSequence(1)", "x.spawn(2)", "x.spawn(1)[0].generate_state(1)"),
    ("x = random.Random(1)", "x.gauss(0, 1)", "x.gauss(0, 1)"),
    ("random.seed(1); np.random.seed(1)", "random.random(); np.random.rand()", "random.random()"),
    ("x = None", "x = x or np.random.default_rng(2); x.random()", "x.random(), np.random.rand()"),
    ("x = Model()", "x.tick(); x.rows.append(n)", "x.time, len(x.rows), Model.made"),
    ("x = Model().tick", "x()", "x.__self__.time"),
    ("x = None", "x = x or Model(); x.tick()", "x.tick(), x.time"),
    ("x = Slim(); x.count = 0", "x.count += 1", "x.count"),
    ("x = Slim(); x._count = 0", "x._count += 1", "x._count"),
    ("x = Shy()", "x.tick()", "x.tick()"),
    ("x = None", "x = x or Shy(); x.tick()", "x.tick()"),
    ("x = np.arange(12)", "x.shape = 3, 4", "x.tolist()"),
    ("x = np.arange(12)", "x += 1; x.shape = -1, n % 3 + 1", "x.tolist()"),
    ("x = np.ones(2, np.int64)", "x.dtype = np.int32", "x"),
    ("x = None", "x = np.arange(12) if x is None else x; x.shape = -1, n % 3 + 1", "x.shape"),
    ("x = types.SimpleNamespace(a=0, b=0)", "x.a += 1; vars(x).pop('b', 0)", "x"),
    ("x = lambda: 0; x.time = 0", "x.time += 1", "x.time"),
    ("x = counter()", "x()", "x()"),
    ("x = functools.partial(list.append, [])", "x(n)", "len(x.args[0])"),
    ("pass", "tick()", "ticks, tick()"),
    ("x = Phase.DRY", "x = Phase.WET", "x is Phase.WET"),
    ("x = fractions.Fraction(0)", "x += fractions.Fraction(1, 3)", "x"),
    ("x = bytearray(1)", "x[0] = (x[0] + 1) % 251", "x"),
    ("x = io.StringIO()", "x.write('a')", "x.write('b'), len(x.getvalue())"),
    ("x = open(os.__file__, 'rb')", "x.read(1)", "x.read(9)"),
    ("x = job.state('x', int); y = job.state('y', int)", "x, y = y, x", "x.name"),
    ("pass", "x = step", "x.number"),
    # None of these may stand in the way.
    ("x = []", "x.append(time.perf_counter())", "len(x)"),
    ("pass", "x = threading.Lock(); y = lambda: 0", "0"),
    ("x = open(os.devnull, 'w'); y = logging.getLogger('y')", "x.write('a'); y.debug('a')", "0"),
    ("import ctypes; x = ctypes.CDLL(None)", "x.getpid()", "x.abs(-1)"),
    ("_x = itertools.count(); y = open(os.__file__); next(y)", "next(_x)", "0"),
]

# Stands still in the superstep that calls it, or after it, until the file GO is there.
SLOW = "os.path.exists(GO) or time.sleep(0.05)"
LAYOUTS = {
    "ended": """
        for step in job.supersteps(3):
            INSIDE
        WAIT
    """,
    "open": f"""
        for step in job.supersteps(1001):
            INSIDE
            if n == 2 and job.rank == 0:
                step.print("holding")
            {SLOW}
    """,
    "outer": f"""
        for step in job.supersteps(4):
            INSIDE
            for inner in job.supersteps(2):
                INSIDE
            for inner in job.supersteps(2000 * (n == 2)):
                if inner.number == 0 and job.rank == 0:
                    inner.print("holding")
                {SLOW}
    """,
    "else": """
        for step in job.supersteps():
            INSIDE
            if n == 3:
                break
        else:
            job.print("ran out")
        WAIT
    """,
}


def all_cases(layout, is_function):
    def own(text, number):
        return re.sub(r"\b(_?[xy])\b", rf"\g<1>{number}", text)

    befores, insides, afters = zip(*([own(t, at) for t in case] for at, case in enumerate(CASES)))
    loops = textwrap.dedent(
        LAYOUTS[layout].replace("        WAIT", HOLD.replace("step in", "w in"))
    )
    loops = loops.replace("import os, time", "").replace("step.number == 0", "w.number == 0")
    loops = loops.replace('step.print("holding")', 'job.print("holding")')
    inside = "n = step.number; " + "; ".join(insides)
    ends = [f"job.rank or job.print({after!r}, {after})" for after in afters]
    main = "\n".join([*befores, loops.replace("INSIDE", inside), *ends])
    return HELPERS + (
        f"def main():\n{textwrap.indent(main, '    ')}\nmain()" if is_function else main
    )


def calm_output(folder, body):
    variables = [f"{name}={value}" for name, value in PYTHON_ENV.items()]
    result = run("env", *variables, *script(folder, body.replace("GO", repr(str(folder)))))
    assert (result.status, result.stderr) == (0, ""), result.stderr
    return result.stdout


@pytest.mark.parametrize("is_function", [False, True])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_resume_restores_variables(stop_and_resume, tmp_path, layout, is_function):
    body = all_cases(layout, is_function)
    expected = calm_output(tmp_path, body).splitlines()[1:]
    result = stop_and_resume(body)
    assert len(expected) == len(CASES)
    assert (result.stdout.splitlines(), result.status) == (expected, 0), result.stderr


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_crash_loses_no_variable(start_job, tmp_path, layout):
    body, go = all_cases(layout, True), tmp_path / "go"
    expected = calm_output(tmp_path, body)
    command = script(tmp_path, body.replace("GO", repr(str(go))))
    job = start_job("--shape 3 --local 3 --spares 1 --save-every job=20", *command, env=PYTHON_ENV)
    wait_until(lambda: "holding" in job.stdout or job.launcher.poll() is not None, "output")
    job.wait_for(lambda status: status["saved"] > 14, "a save in which it stands still")
    job.crash_in_pod(0)
    job.wait_for(lambda status: status["pods"][0]["rollbacks"] >= 1, "the rollback")
    go.touch()
    result = job.finish()
    assert (result.status, result.stdout) == (0, expected), result.stderr


def test_containers_of_libraries_are_restored_in_place(stop_and_resume):
    body = """
        import pandas, scipy.sparse, xarray
        table, matrix = pandas.DataFrame({"a": [0.0]}), scipy.sparse.eye(2).tocsr()
        fields = xarray.Dataset({"depth": ("x", np.zeros(2)), "speed": ("x", np.zeros(2))})
        both, depth, first_speed = (table, matrix), fields.depth.values, fields.speed.values
        for step in job.supersteps(3):
            table.loc[step.number] = step.number + 1
            matrix.data += 1
            depth += 1
            fields["speed"] = fields.speed + 1
    """
    end = """
        depth += 1
        job.print(both[0].a.sum(), both[1].sum(), fields.to_array().values.tolist(), first_speed)
    """
    result = stop_and_resume(body + HOLD + end)
    assert result.stdout == "6.0 8.0 [[4.0, 4.0], [3.0, 3.0]] [0. 0.]\n" * 2, result.stderr


@pytest.mark.parametrize(
    "use, named",
    [
        ("0", None),
        ("solve(0)", "solve"),
        ("depth + 1", "depth"),
        ("nest[0]", "nest"),
        ("isinstance(error, int)", "error"),
    ],
)
def test_a_value_that_cannot_be_made_again_fails_only_its_use(stop_and_resume, use, named):
    body = """
        from scipy.sparse import eye, linalg

        class Diverged(Exception):
            def __init__(self, step, residual):
                super().__init__(f"{residual} in {step}")

        class Quantity(float):
            def __new__(cls, value, unit):
                return super().__new__(cls, value)

        class Field:
            def __init__(self, cells):
                self._cells = cells
            def __getattr__(self, name):
                return getattr(self._cells, name)

        for step in job.supersteps(3):
            factors = linalg.splu(eye(2, format="csc"))
            operator = linalg.LinearOperator((2, 2), solve := factors.solve)
            error, depth, field = Diverged(step.number, 1), Quantity(1, "m"), Field(np.ones(2))
            nest = None
            for link in range(100_000):
                nest = (nest,)
    """
    result = stop_and_resume(body + HOLD + f"        job.print(field.sum(), {use})")
    if named:
        assert result.status == 1 and f"changes `{named}`" in result.stderr, result.stderr
    else:
        assert (result.status, result.stdout) == (0, "2.0 0\n" * 2), result.stderr


def test_a_return_runs_again_with_the_variables_of_its_superstep(stop_and_resume):
    body = """
        def with_clock(steps):
            now = 0.0
            for step in steps:
                now += 0.5
                yield step, now

        def solve(cells, calls):
            count = 0
            for step, now in with_clock(job.supersteps()):
                count += 1
                cells += count
                calls.append(now)
                if count == 5:
                    return float(cells.sum() + now)

        class Solver:
            _found = False
            def solve(self):
                for step in job.supersteps():
                    if step.number == 2:
                        self._found = True
                        break

        results = [solve(np.zeros(20_000), calls := []) for _ in range(2)]
        (solver := Solver()).solve()
    """
    result = stop_and_resume(body + HOLD + "        job.print(results, calls[3:], solver._found)")
    assert result.stdout == "[300002.5, 300002.5] [2.0, 2.5] True\n" * 2, result.stderr


def test_a_wrapper_that_is_an_object_keeps_its_count(stop_and_resume):
    body = """
        class Counted:
            def __init__(self, steps):
                self._steps, self.count = iter(steps), 0
            def __iter__(self):
                return self
            def __next__(self):
                step = next(self._steps)
                self.count += 1
                return self.count, step
    """
    loop = HOLD.replace("step in job.supersteps(2000)", "n, step in Counted(job.supersteps())")
    end = "            if step.number == 1999:\n                break\n        job.print(n)"
    result = stop_and_resume(body + loop + end)
    assert (result.status, result.stdout) == (0, "2000\n" * 2), result.stderr


def test_end_loop_lets_its_superstep_run_only_once(stop_and_resume, tmp_path):
    body = f"""
        def solve():
            for step in job.supersteps():
                if step.number == 4:
                    step.end_loop()
                    open("{tmp_path}/log", "a").write("ran ")
            return step.number

        last = solve()
    """
    result = stop_and_resume(body + HOLD + "        job.print(last)")
    assert (result.status, result.stdout) == (0, "4\n4\n"), result.stderr
    assert (tmp_path / "log").read_text() == "ran ran "


def test_the_programs_other_modules_are_restored(stop_and_resume, tmp_path):
    (tmp_path / "clock.py").write_text("now = 0\ndef tick():\n    global now\n    now += 1\n")
    body = """
        from clock import tick
        for step in job.supersteps(3):
            tick()
    """
    result = stop_and_resume(body + HOLD + "        job.print(tick.__globals__['now'])")
    assert (result.status, result.stdout) == (0, "3\n3\n"), result.stderr


def test_large_data_that_a_later_loop_changes_is_restored(stop_and_resume):
    body = """
        table, rows = np.ones(2**20), [[row] for row in range(5000)]
        for phase in job.supersteps(1):
            for epoch in job.supersteps(10):
                for step in job.once():
                    seen = table[epoch.number]
            for step in job.supersteps(3):
                table[step.number] += 1
                rows[4000].append(step.number)
            between = float(table.sum()) - 2**20, rows[4000][:]
    """
    end = "        job.print(between)"
    result = stop_and_resume(body + textwrap.indent(HOLD, "    ") + end)
    assert (result.status, result.stdout) == (0, "(3.0, [4000, 0, 1, 2])\n" * 2), result.stderr


@pytest.mark.parametrize(
    "inside, printed, named",
    [
        ("seen = table + step.number", "seen[0] == 21", None),
        ("seen = table + 1; count += 1", "count == 21", "`count`"),
        ("table[0] += step.number == 20", "table[0] == 2", "`table`"),
    ],
)
def test_what_was_not_looked_at_in_time_is_right_or_named(stop_and_resume, inside, printed, named):
    """The large arrays use up the time for looks."""
    body = f"""
        import time
        table, count = np.ones(2**22), 0
        for step in job.supersteps(21):
            time.sleep(0.02)
            {inside}
            if step.number == 20:
    """
    hold = textwrap.indent(
        HOLD.replace("step", "inner").replace("superinner", "superstep"), " " * 8
    )
    result = stop_and_resume(body + hold + f"        job.print({printed})")
    is_named = named and result.status == 1 and f"changes {named}, whose" in result.stderr
    assert result.stdout == "True\n" * 2 or is_named, result.stderr


@pytest.mark.parametrize(
    "before, steps, inside, after, named",
    [
        ("x = iter(range(9))", "step in LOOP", "next(x)", "", "`x`"),
        ("x = {'a': (n for n in [0] * 9)}", "step in LOOP", "next(x['a'])", "", "`x['a']`"),
        ("x = lambda: 0; x._ids = iter('abc')", "step in LOOP", "next(x._ids)", "", "`x._ids`"),
        ("x = np.zeros(2)", "step in LOOP", "x.resize(9, refcheck=False)", "", "`x`"),
        ("import hashlib; x = hashlib.sha1()", "step in LOOP", "x.update(b'a')", "", "`x`"),
        ("import csv; x = csv.reader(open(np.__file__))", "step in LOOP", "next(x)", "", "`x`"),
        ("", "step in LOOP", "x = lambda: 0", "x()", "`x`"),
        ("", "step in LOOP", "x = job.once", "x = [1 for s in LOOP]", "its comprehension"),
        ("", "step in LOOP", "pass", "x = sum(1 for s in LOOP)", "the value of sum()"),
    ],
)
def test_a_resume_names_what_it_cannot_restore(
    stop_and_resume, before, steps, inside, after, named
):
    body = f"""
        {before}
        for {steps}:
            {inside}
        {after}
    """
    result = stop_and_resume(body.replace("LOOP", "job.supersteps(3)") + HOLD)
    assert result.status == 1 and re.search(
        f"hidden state.* changes.*{re.escape(named)}", result.stderr
    )


@pytest.mark.parametrize(
    "steps, inside, named",
    [
        ("n, step in enumerate(job.supersteps(2))", "pass", "the place of enumerate()"),
        ("step in job.supersteps(2)", "next(x)", "`x`"),
    ],
)
def test_a_calm_run_warns_of_what_a_rollback_would_lose(tmp_path, steps, inside, named):
    body = f"""
        x = iter(range(9))
        for {steps}:
            {inside}
    """
    variables = [f"{name}={value}" for name, value in PYTHON_ENV.items()]
    result = run("env", *variables, *script(tmp_path, body))
    assert result.status == 0 and f"RuntimeWarning: this loop changes {named}" in result.stderr


def test_enumerate_fails_a_resume_within_its_loop(stop_and_resume):
    loop = "n, step in enumerate(job.supersteps(2000))"
    result = stop_and_resume(HOLD.replace("step in job.supersteps(2000)", loop))
    assert result.status == 1 and "changes the place of enumerate()" in result.stderr


def test_check_finds_variables_right_wherever_it_rolls_back(tmp_path):
    body = """
        total = job.state("total", np.float64)
        draws, time, due = np.random.default_rng(1), 0.0, 2.0
        for epoch in job.supersteps(12):
            time += draws.random()
            for step in epoch.pod.supersteps(3):
                time += 0.125
            if time > due:
                due += 2
                for step in job.once():
                    step.sum(total, time)
        job.print(job.get(total), time, due)
    """
    variables = [f"{name}={value}" for name, value in PYTHON_ENV.items()]
    command = program("polder"), "check", "--shape", 1, "--rollbacks", 4, "--"
    result = run("env", *variables, *command, *script(tmp_path, body))
    assert result.status == 0, result


def test_many_loops_keep_no_more_than_a_bound_of_their_arrays(run_script):
    body = """
        scratch = np.zeros(2**22)
        for call in range(12):
            for step in job.once():
                scratch[0] += 1
    """
    result = run_script(body, "1")
    assert result.status == 0 and "`scratch`, which is large" in result.stderr, result.stderr


# The save was taken by 0.3.0 within the second loop, from this program with `pass` in both.
OLD_PROGRAM = """
import numpy as np, polder
with polder.Job() as job:
    total = job.state("total", np.int64)
    clock, draws, note = 0, np.random.default_rng(1), lambda: 0; note._times = []
    for step in job.supersteps(3):
        %s
    for step in job.supersteps(400):
        step.set(total, step.get(total) + 1)
        %s
    job.print(job.get(total))
"""


@pytest.mark.skipif(bool(SANITIZER), reason="the save names the interpreter as its program")
@pytest.mark.parametrize(
    "ended, resumed, named",
    [
        ("fresh = step.number", "other = step.get(total) + clock", None),
        ("pass", "note._calls = step.number; note._times.append(0)", None),
        ("clock += 1", "pass", "`clock`"),
        ("draws.random()", "pass", "`draws`"),
        ("pass", "clock = 1 if step.number == 0 else clock", "`clock`"),
        ("pass", "draws.random()", "`draws"),
        # These had ended before the save, so that no later superstep shows them.
        ("pass", "if step.number == 0: note.dt = 1", "`note`"),
        ("pass", "step.number or draws.random()", "`draws`"),
        ("pass", "step.number or note()", "`note`"),
        ("np.random.random()", "pass", "`np`"),
        ("[draws.random() for _ in range(2)]", "pass", "`draws`"),
        ("globals()['clock'] += 1", "pass", "`globals`"),
        ("import random as chance; chance.random()", "pass", "`random`"),
    ],
)
def test_a_save_without_variables_needs_consent_if_a_loop_changes_one(
    start_job, tmp_path, ended, resumed, named
):
    directory = shutil.copytree(Path(__file__).parent / "python-0.3.0", tmp_path / "job")
    (tmp_path / "model.py").write_text(OLD_PROGRAM % (ended, resumed))

    def resume(consent=""):
        options, prefix = f"--shape 1 --accept-changed-program {consent}", ["env", "-C", tmp_path]
        command = *PYTHON, "model.py"
        job = start_job(options, *command, directory=directory, env=PYTHON_ENV, prefix=prefix)
        return job.finish()

    result = resume()
    if named:
        assert (result.status, result.stdout) == (1, "") and named in result.stderr, result.stderr
        result = resume(re.findall("--accept-[a-z-]+", result.stderr)[-1])
    assert (result.status, result.stdout) == (0, "400\n"), result.stderr
