"""Fixtures for the tests that run Polder's programs."""

import contextlib
import itertools
import os
import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import Job
from sanitizers import no_sanitizer_report, report_folder  # noqa: F401
from scripted import PYTHON_ENV, script

# Each takes a minute or more to set up, so all the tests that use it run in one process.
LONG_FIXTURES = {"calm_forecast", "recorded", "serial_wet_forecast"}


def pytest_addoption(parser):
    parser.addoption("--from-git", action="store_true", help="also install from a fresh clone")
    parser.addoption("--cases", type=Path, help="the folder of the published flood benchmarks")
    add = parser.getgroup("flood physics").addoption
    add("--flood-seed", type=int, action="append", help="varies the seeded cases; may be repeated")
    add("--flood-refine", type=int, default=1, help="divides their cells by this")
    add = parser.getgroup("fault campaigns").addoption
    add("--random-runs", type=int, default=10, help="forecasts with a fault at a random moment")
    add("--delivery-runs", type=int, default=2, help="jobs over ssh with faults at random")
    add("--root-crashes", type=int, default=7, help="forecasts that lose rank 0 as it writes")
    add("--file-drills", type=int, default=8, help="jobs that write files in drawn ways")
    add("--first-file-drill", type=int, default=0, help="the seed of the first")
    add("--file-habits", type=lambda text: text.split(","), help="the only ways to draw from")
    add("--soak-crashes", type=int, default=16, help="crashes of one job")
    add(
        "--forecast-soak",
        type=lambda text: [int(word) for word in text.split(",")],
        help="crashes, bad machines and the seed, for one forecast",
    )
    add("--timed-crashes", type=int, default=0, help="silent crashes of each kind to time")
    add("--crowd", action="store_true", help="also run 4,096 workers, which takes a large host")
    add("--fleet", type=int, default=0, help="machines to start, crash, stop and resume")


def pytest_configure(config):
    """Tests that run side by side are spread over the cores. Each has two, so that races show."""
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:  # jobs must not inherit nohup
        signal.signal(signal.SIGHUP, lambda *_: None)
    if lane := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        share = max(len(cores) // lane["workercount"], 1)
        first = int(lane["workerid"].removeprefix("gw")) * share % len(cores)
        os.sched_setaffinity(0, (cores[first:] + cores)[: max(share, 2)])


@pytest.hookimpl(tryfirst=True)  # before xdist reads the groups
def pytest_collection_modifyitems(items):
    """Starts the long tests first, so that none runs on alone after all the others."""
    for item in items:
        for name in LONG_FIXTURES.intersection(item.fixturenames):
            item.add_marker(pytest.mark.xdist_group(name))
            item.add_marker(pytest.mark.long)
    items.sort(key=lambda item: item.get_closest_marker("long") is None)


@pytest.fixture
def cases(request):
    """The folder of the published flood benchmarks, which are other people's data."""
    folder = request.config.getoption("--cases") or pytest.skip("needs --cases=FOLDER")
    if not folder.is_dir():
        pytest.skip(f"the benchmarks' data is not in {folder}")
    return folder.resolve()


@pytest.fixture
def tmp_path(tmp_path, request):
    """Only a test that fails keeps its files. Control stores would fill the disk."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def start_job(tmp_path):
    """Starts jobs, and checks at the end of the test that they left no process behind.

        job = start_job("--shape 2x3 --local 6", program("polder-flood"), "--synthetic", "basin")

    Pass `directory=job.directory` to resume a job, `env` for further variables, and `prefix` for a
    command that runs `polder`.
    """
    numbers = itertools.count()
    with contextlib.ExitStack() as jobs:

        def start(options, *command, directory=None, env=None, prefix=()):
            directory = directory or tmp_path / f"job{next(numbers)}"
            words = options.split() if isinstance(options, str) else options
            job = Job(directory, words, command, env, prefix)
            return jobs.enter_context(contextlib.closing(job))

        yield start


@pytest.fixture
def run_script(start_job, tmp_path):
    """Runs the body of a Python program to its end, with no protection."""

    def run(body, shape="2x2"):
        options = f"--shape {shape} --local 2 --protect off"
        return start_job(options, *script(tmp_path, body), env=PYTHON_ENV).finish()

    return run


@pytest.fixture
def record_figure(record_property):
    """Figures go to the JUnit report, and show with `pytest -rP`."""

    def record(name, value):
        record_property(name, float(value))
        print(f"figure: {name}: {value:.4g}")

    return record
