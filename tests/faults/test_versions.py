"""One job never mixes two versions of its code or inputs."""

import os
import subprocess
import sys
import textwrap

import pytest

from faults.injuries import crash, members, polder, wait_until_whole
from local_cluster import SANITIZER
from scripted import PYTHON_ENV

EPOCHS = 300
RANKS = 3
LARGE = 5 << 20  # more than a job copies

# It adds up `rate()` in every superstep, and crawls for as long as the file `slow` is there.
MODEL = f"""
import ctypes, os, sys, time
import numpy as np, polder
with polder.Job() as job:
    total = job.state("total", np.int64)
    own = job.state("own", np.int64)
{{}}
    for step in job.supersteps({EPOCHS}):
        if os.path.exists("slow"):
            time.sleep(0.2)
        step.set(own, step.get(own) + rate())
        step.sum(total, step.get(own))
    if job.rank == 0:
        job.print(job.get(total))
"""

# A sanitizer's runtime must come first, before the library that the agent preloads.
SANITIZED = f'LD_PRELOAD={SANITIZER}:libstdc++.so.6:$LD_PRELOAD LSAN_OPTIONS=detect_leaks=0 "$@"'
PYTHON = [*(["sh", "-c", SANITIZED, "sh"] if SANITIZER else []), sys.executable]


class Model:
    """A job in a folder of its own. Every file starts out as giving a rate of 1."""

    def __init__(self, start_job, folder):
        self._start_job = start_job
        self.folder = folder

    def write(self, name, content):
        path = self.folder / name
        path.parent.mkdir(exist_ok=True, parents=True)
        path.write_text(content)

    def compile(self, name, rate):
        self.write("rate.c", f"int number = {rate}; int rate(void) {{ return number; }}")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "rate.c", "-o", name], cwd=self.folder, check=True
        )

    def start(self, body, *arguments, wrapper=()):
        self.write("model.py", MODEL.format(textwrap.indent(textwrap.dedent(body), "    ")))
        self.write("slow", "")
        self._command = [*wrapper, *PYTHON, "model.py", *arguments]
        self.run()
        self.job.wait_for_superstep(2)

    def run(self, options=""):
        self.job = self._start_job(
            f"--shape {RANKS} --local {RANKS} {options}",
            *self._command,
            directory=self.folder / "job",
            env=PYTHON_ENV,
            prefix=["env", "-C", self.folder],
        )

    def stop(self):
        polder("stop", self.job)
        assert self.job.finish().status == 75

    def lose_a_machine(self):
        """Its successor is a new agent, which has read nothing."""
        lost = members(wait_until_whole(self.job), 0)[-1:]
        crash(lost)
        return lost

    def finish(self):
        (self.folder / "slow").unlink(missing_ok=True)
        return self.job.finish()

    def expect_first_version(self):
        result = self.finish()
        assert (result.status, result.stdout) == (0, f"{EPOCHS * RANKS}\n"), result.stderr
        return result

    def expect_refusal(self, name):
        result = self.job.finish()
        assert result.status == 1 and result.stdout == ""
        assert f"{name} has changed" in result.stderr.splitlines()[-1], result.stderr


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def start_with_small_files(model):
    for name in ("argument.dat", "option.toml", "declared.csv", "feed/a/rain", "removed"):
        model.write(name, "1")
    model.write("physics/__init__.py", "RATE = 1")
    body = """
        import physics, pathlib
        for name in ("declared.csv", "feed", "removed"):
            job.input(name)
        names = [sys.argv[1], sys.argv[2][5:], "./declared.csv", "feed/a/rain", "removed"]
        names.append(pathlib.Path("feed/../declared.csv").resolve())
        def rate():
            sizes = [os.path.getsize(name) for name in names]
            values = [int(open(name).read()) for name in names]
            return max(physics.RATE, *sizes, *values) + os.path.exists("feed/new")
    """
    model.start(body, "argument.dat", "--in=option.toml")


def change_small_files(model):
    for name in ("argument.dat", "option.toml", "declared.csv", "feed/a/rain", "feed/new"):
        model.write(name, "22")
    model.write("physics/__init__.py", "RATE = 22")
    (model.folder / "removed").unlink()


def test_a_replacement_goes_on_with_copies_of_small_files(model):
    start_with_small_files(model)
    change_small_files(model)
    model.write("model.py", "half an edit")
    wait_until_whole(model.job, without=model.lose_a_machine())
    assert "declared.csv has changed, and the job goes on" in model.expect_first_version().stderr


def test_a_resume_goes_on_with_copies_of_small_files(model):
    start_with_small_files(model)
    model.stop()
    change_small_files(model)
    model.run()
    assert "physics/__init__.py has changed" in model.expect_first_version().stderr


def test_changed_code_is_taken_only_if_accepted_and_data_stays(model):
    start_with_small_files(model)
    model.stop()
    saved = model.job.status()["saved"]
    change_small_files(model)
    model.write("physics/__init__.py", "RATE = 3")
    model.run("--accept-changed-program")
    assert model.finish().stdout == f"{(saved + 3 * (EPOCHS - saved)) * RANKS}\n"


def test_changed_settings_are_taken_only_if_accepted_and_code_stays(model):
    model.write("rate.toml", "1")
    model.write("physics.py", "FACTOR = 1")
    body = "import physics\nrate = lambda: physics.FACTOR * int(open(sys.argv[1]).read())"
    model.start(body, "rate.toml")
    model.stop()
    saved = model.job.status()["saved"]
    model.write("rate.toml", "3")
    model.write("physics.py", "FACTOR = 100")
    model.run()
    refused = model.job.finish()
    assert refused.status == 2 and "--accept-changed-inputs" in refused.stderr
    model.run("--accept-changed-inputs")
    model.job.wait_for_superstep(saved + 2)
    model.write("rate.toml", "5")
    wait_until_whole(model.job, without=model.lose_a_machine())
    assert model.finish().stdout == f"{(saved + 3 * (EPOCHS - saved)) * RANKS}\n"


def test_an_argument_that_the_job_writes_is_read_as_it_is(model):
    model.write("log", "0")
    body = """
        open("log").read()
        for step in job.once():
            if job.rank == 0:
                open("log", "w").write("1")
        rate = lambda: int(open("log").read()) if job.rank == 0 else 1
    """
    model.start(body, "log")
    model.expect_first_version()


def overwrite(path, value, offset):
    """One byte, and nothing in the file's size or time shows it."""
    before = path.stat()
    with path.open("r+") as file:
        file.seek(offset)
        file.write(value)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("declared", ["feed/big", "feed", None])
def test_one_changed_byte_of_a_large_input_is_refused_until_it_is_put_back(model, declared):
    model.write("feed/big", "1" * LARGE)
    body = f"""
        {declared!r} and job.input({declared!r})
        with open("feed/big") as file:
            value = int(file.read()[-70000])
        rate = lambda: value
    """
    model.start(body, *[] if declared else ["feed/big"])
    wait_until_whole(model.job, saved=1)
    overwrite(model.folder / "feed/big", "2", LARGE - 70000)
    model.lose_a_machine()
    model.expect_refusal("feed/big")
    model.run()
    model.expect_refusal("feed/big")
    model.write("feed/big", "1" * LARGE)
    model.run()
    model.expect_first_version()


def test_a_large_input_that_is_overwritten_while_it_is_open_fails_the_job(model):
    model.write("big", "1" * LARGE)
    model.start('job.input("big"); file = open("big", "rb", 0); rate = lambda: int(file.read(1))')
    overwrite(model.folder / "big", "2", EPOCHS - 1)
    model.finish()
    model.expect_refusal("big")


def test_a_library_that_is_loaded_late_and_rebuilt_is_refused(model):
    model.compile("librate.so", 1)
    model.start('rate = lambda: ctypes.CDLL("./librate.so").rate()')
    model.compile("librate.so", 2)
    model.lose_a_machine()
    model.expect_refusal("library librate.so")


def test_an_installed_module_that_is_upgraded_is_refused(model):
    model.write("site-packages/physics.py", "RATE = 1")
    model.start('sys.path.append("site-packages"); import physics; rate = lambda: physics.RATE')
    model.stop()
    model.write("site-packages/physics.py", "RATE = 2")
    model.run()
    model.expect_refusal("physics.py")


def test_a_worker_that_cannot_be_given_copies_is_refused(model):
    model.start("rate = lambda: 1", wrapper=["env", "LD_PRELOAD="])
    model.write("model.py", (model.folder / "model.py").read_text().replace(": 1", ": 2"))
    model.lose_a_machine()
    model.expect_refusal("model.py")
