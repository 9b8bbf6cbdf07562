"""However a file comes to be another, a job gives the first result, or refuses and names it."""

import contextlib
import os
import random
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from typing import Callable

import pytest

from faults.injuries import wait_until_whole
from faults.versioned import EPOCHS, LARGE, RANKS, Model


@dataclass
class Case:
    name: str  # that a refusal must give
    show: Callable[[Model, int], object]  # makes the files give that rate
    body: str
    arguments: tuple[str, ...] = ()
    script: str = "model.py"
    wrapper: tuple[str, ...] = ()

    def start(self, model, options=""):
        self.show(model, 1)
        model.start(
            self.body, *self.arguments, script=self.script, wrapper=self.wrapper, options=options
        )


def linked(name, files):
    """Both versions are there from the start."""

    def show(model, rate):
        if not (model.folder / name).exists():
            for version in (1, 2):
                for path, content in files(version).items():
                    model.write(f"{name}-{version}{path}", content)
        with contextlib.suppress(FileNotFoundError, NotADirectoryError, shutil.SameFileError):
            shutil.copy(model.folder / name / "model.py", model.folder / f"{name}-{rate}")
        model.link(name, f"{name}-{rate}")

    return show


def replaced(name, content=str):
    def show(model, rate):
        model.write("draft", content(rate))
        (model.folder / "draft").rename(model.folder / name)

    return show


def as_a_package(model, rate):
    model.write("physics.py", "RATE = 1")
    if rate == 2:
        model.write("physics/__init__.py", "RATE = 2")
    else:
        shutil.rmtree(model.folder / "physics", ignore_errors=True)


def as_a_count_of_files(model, rate):
    model.write("gauges/a", "")
    model.write("gauges/b", "") if rate == 2 else (model.folder / "gauges/b").unlink(True)


def in_a_database(name, journal="delete"):
    def show(model, rate):
        path = model.folder / name
        path.parent.mkdir(exist_ok=True)
        if rate == 1 and (model.folder / "first.db").exists():
            shutil.copy(model.folder / "first.db", path)
            for side_file in path.parent.glob("*.db-*"):
                side_file.unlink()
            return
        # A writer that never closes its database leaves its changes in the -wal file.
        ending = "database.close()" if rate == 1 else "os._exit(0)"
        writer = f"""if True:
            import os, sqlite3
            database = sqlite3.connect({str(path)!r}, timeout=60)
            database.execute("pragma journal_mode = {journal}")
            database.execute("pragma user_version = {rate}")
            {ending}
        """
        subprocess.run([sys.executable, "-c", writer], check=True)
        if rate == 1:
            shutil.copy(path, model.folder / "first.db")

    return show


def from_a_database(name, declaration, *arguments):
    body = f"""
        import sqlite3
        {declaration}
        rate = lambda: sqlite3.connect({name!r}).execute("pragma user_version").fetchone()[0]
    """
    return Case(name, in_a_database(name), body, arguments)


def in_a_native_module(model, rate):
    for version in () if (model.folder / "current").exists() else (1, 2):
        (model.folder / f"current-{version}").mkdir()
        model.compile(f"current-{version}/rate.so", version)
    linked("current", lambda _: {"/release": ""})(model, rate)


def in_the_script(model, rate):
    with contextlib.suppress(FileNotFoundError):
        source = (model.folder / "model.py").read_text()
        replaced("model.py", lambda _: re.sub(r"lambda: \d", f"lambda: {rate}", source))(
            model, rate
        )


def counted_by(expression):
    return Case("gauges", as_a_count_of_files, f"job.input('gauges')\nrate = lambda: {expression}")


MODULE = "import physics\nrate = lambda: physics.RATE"
CASES = {
    "release link": Case(
        "physics.py",
        linked("current", lambda rate: {"/physics.py": f"RATE = {rate}"}),
        MODULE,
        script="current/model.py",
    ),
    "package": Case("physics.py", as_a_package, MODULE),
    "resolved argument": Case(
        "latest",
        linked("latest", lambda rate: {"": str(rate)}),
        "rate = lambda: int(open(os.path.realpath(sys.argv[1])).read())",
        ("latest",),
    ),
    "large folder": Case(
        "rain",
        linked("rain", lambda rate: {f"/{step}": str(rate) for step in range(EPOCHS)}),
        "job.input('rain')\nrate = lambda: int(open(f'rain/{step.number}').read())",
    ),
    "no preload": Case(
        "rate",
        replaced("rate"),
        "job.input('rate')\nrate = lambda: int(open('rate').read())",
        wrapper=("env", "-u", "LD_PRELOAD"),
    ),
    "native module": Case(
        "rate.so",
        in_a_native_module,
        "rate = ctypes.CDLL(sys.path[0] + '/rate.so').rate",
        script="current/model.py",
    ),
    "SQLite": from_a_database("rates.db", "job.input('rates.db')"),
    "SQLite argument": from_a_database("rates.db", "", "rates.db"),
    "SQLite in a folder": from_a_database("feed/rates.db", "job.input('feed')"),
    "fdopendir": counted_by("len(next(os.fwalk('gauges'))[2])"),
    "scandir": counted_by(
        "ctypes.CDLL(None).scandir(b'gauges', ctypes.byref(ctypes.c_void_p()), None, None) - 2"
    ),
    "glob": counted_by(
        "ctypes.CDLL(None).glob(b'gauges/*', 0, None, g := (ctypes.c_long * 16)()) or g[0]"
    ),
}
NEED_A_RESTART = ("release link", "package", "native module")

# These serve only the seeded test, since test_versions.py has them.
PLAIN = {
    "script": Case("model.py", in_the_script, "rate = lambda: 1"),
    "small folder": Case(
        "feed",
        linked("feed", lambda rate: {"/rate": str(rate)}),
        "job.input('feed')\nrate = lambda: int(open('feed/rate').read())",
    ),
    "module": Case("physics.py", replaced("physics.py", "RATE = {}".format), MODULE),
    "large file": Case(
        "big",
        replaced("big", lambda rate: str(rate) * LARGE),
        "rate = lambda: int(open(sys.argv[1]).read(1))",
        ("big",),
    ),
}


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def expect_first_version_once_put_back(model, case):
    result = model.finish()
    if result.status != 0:
        assert result.stdout == "" and result.status in (1, 2), result.stderr
        reason = result.stderr.splitlines()[-1]
        assert case.name in reason and " changed" in reason, result.stderr
        case.show(model, 1)
        model.run()
    model.expect_first_version()


@pytest.mark.parametrize("kind", CASES)
def test_a_change_while_the_job_runs(model, kind):
    case = CASES[kind]
    case.start(model)
    wait_until_whole(model.job, saved=1)
    case.show(model, 2)
    if kind in NEED_A_RESTART:
        model.lose_a_machine()
    expect_first_version_once_put_back(model, case)


@pytest.mark.parametrize("seed", range(int(os.environ.get("POLDER_VERSION_SEEDS", 8))))
def test_changes_at_random_moments_among_faults(model, seed):
    dice = random.Random(seed)
    case = [*PLAIN.values(), *CASES.values()][seed % (len(PLAIN) + len(CASES))]
    case.start(model, "--save-every job=3")
    wait_until_whole(model.job, saved=1)
    for _ in range(3):
        time.sleep(dice.uniform(0, 0.5))
        case.show(model, dice.choice((1, 2, 2)))
        time.sleep(dice.uniform(0, 0.5))
        machines = (model.job.status() or {}).get("machines", [])
        fault = dice.choice(("crash", "stop", "power cut"))
        if fault == "crash":
            for machine in machines[-1:]:
                with contextlib.suppress(ProcessLookupError):
                    model.job.signal_machine(machine)
            time.sleep(dice.uniform(0, 2))
        if fault == "stop":
            model.job.launcher.terminate()
            model.job.finish()
        model.job.kill()
        assert model.job.stdout == ""
        model.run("--save-every job=3")
    expect_first_version_once_put_back(model, case)


def test_an_unchanged_job_resumes_after_its_files_were_copied(model):
    case = CASES["large folder"]
    model.write("physics.py", "RATE = 1")
    model.write("late.py", "RATE = 1")
    case.show(model, 1)
    late = f"__import__('late').RATE if step.number > {EPOCHS - 10} else physics.RATE"
    model.start(f"import physics\n{case.body} * ({late})")
    model.stop()
    shutil.copytree(model.folder / "rain", model.folder / "moved", copy_function=shutil.copy)
    model.link("rain", "moved")
    for name in ("model.py", "physics.py", "late.py"):
        (model.folder / name).touch()
    model.run()
    model.expect_first_version()


def test_an_unchanged_job_resumes_in_a_copy_of_its_whole_folder(start_job, tmp_path):
    model = Model(start_job, tmp_path / "first")
    model.write("physics.py", "RATE = 1")
    model.write("big", "1" * LARGE)
    case = CASES["large folder"]
    case.show(model, 1)
    factor = "physics.RATE * int(open(sys.argv[1]).read(1))"
    model.start(f"import physics\n{case.body} * {factor}", "big")
    model.stop()
    shutil.copytree(model.folder, tmp_path / "second", copy_function=shutil.copy)
    for name in ("job", "rain-1"):
        shutil.rmtree(model.folder / name)
    model.folder = tmp_path / "second"
    model.run()
    assert "superstep 0," not in model.expect_first_version().stderr
    model.run()
    assert "already finished" in model.finish().stderr


@pytest.mark.parametrize("declaration", ["job.input('rates.db')", ""], ids=["input", "argument"])
def test_a_change_in_the_write_ahead_log_of_a_database_is_refused(model, declaration):
    body = f"""
        import sqlite3
        {declaration}
        database = sqlite3.connect("rates.db")
        rate = lambda: database.execute("pragma user_version").fetchone()[0]
    """
    case = Case(
        "rates.db", in_a_database("rates.db", "wal"), body, () if declaration else ("rates.db",)
    )
    case.start(model)
    case.show(model, 2)
    expect_first_version_once_put_back(model, case)


@pytest.mark.parametrize("journal", ["delete", "wal", "off"])
def test_a_database_in_the_arguments_may_take_the_results(model, journal):
    in_a_database("results.db")(model, 1)
    body = f"""
        import contextlib, sqlite3
        def rate():
            if job.rank == 0:
                with contextlib.closing(sqlite3.connect(sys.argv[1])) as database:
                    database.execute("pragma synchronous = off")
                    database.execute("pragma journal_mode = {journal}")
                    database.execute(f"pragma user_version = {{step.number}}")
            return 1
    """
    model.start(body, "results.db")
    model.stop()
    model.run()
    model.expect_first_version()
    model.run()
    assert "already finished" in model.finish().stderr


def test_an_argument_that_appears_after_the_start_is_held_to_its_first_version(model):
    body = """
        def rate():
            if step.number > 0 and os.path.exists("late"):
                step.print("seen") if job.rank == 0 else None
                return int(open("late").read())
            return 1
    """
    model.start(body, "late")
    replaced("late")(model, 1)
    model.job.wait_for(lambda _: "seen" in model.job.stdout)
    replaced("late")(model, 2)
    assert model.finish().stdout.split()[-1] == str(EPOCHS * RANKS)


@pytest.mark.parametrize(
    "write",
    [
        "open('new', 'w').write('1'); os.rename('new', 'log', src_dir_fd=os.open('.', 0))",
        "os.write(ctypes.CDLL(None).creat(b'log', 0o600), b'1')",
    ],
    ids=["renameat", "creat"],
)
def test_an_argument_that_the_job_writes_in_other_ways_is_read_as_it_is(model, write):
    model.write("log", "0")
    body = f"""
        open("log").read()
        for step in job.once():
            step.sum(total, 0)  # so that no rank is still reading it
        for step in job.once():
            if job.rank == 0:
                {write}
        rate = lambda: int(open("log").read()) if job.rank == 0 else 1
    """
    model.start(body, "log")
    model.expect_first_version()
