"""The same command on a finished job says so, and anything else is another job."""

import shutil

import pytest

from local_cluster import program
from scripted import PYTHON_ENV, script

BODY = """
import os
job.input(os.environ["RAIN"])
rain = open(os.environ["RAIN"]).read()
assert "NO_RAIN" not in os.environ
if job.rank == 0:
    job.print(rain)
"""


@pytest.fixture
def rain(tmp_path):
    (tmp_path / "rain").write_text("drizzle")
    return tmp_path / "rain"


@pytest.fixture
def run(start_job, tmp_path, rain):
    command = script(tmp_path, BODY)

    def run_to_the_end(options="", *words, **env):
        env = {**PYTHON_ENV, "RAIN": str(rain), **env}
        options = f"--shape 3 --local 3 {options}"
        return start_job(options, *command, *words, directory=tmp_path / "job", env=env).finish()

    return run_to_the_end


def test_it_runs_again_only_when_told_to(run, rain):
    assert run().stdout == "drizzle\n"
    rain.write_text("drizzle")
    for _ in range(2):
        again = run()
        assert (again.status, again.stdout) == (0, "")
        assert "already finished" in again.stderr.splitlines()[-1]
    assert run("--start-over").stdout == "drizzle\n"
    other = run("", "another argument")
    assert other.stdout == "drizzle\n"
    assert other.stderr.count("had finished, and runs again from its start") == 1


def test_a_changed_input_makes_another_job(run, rain):
    assert run().stdout == "drizzle\n"
    rain.write_text("downpour")
    again = run()
    assert again.stdout == "downpour\n" and "rain has changed" in again.stderr
    assert run().stdout == ""


def test_a_job_that_failed_has_not_finished(run):
    assert run(NO_RAIN="1").status == 1
    assert run().stdout == "drizzle\n"


@pytest.mark.parametrize("files", [1, 300])
def test_folders_and_libraries_count_by_what_they_hold(start_job, tmp_path, files):
    folder, library = tmp_path / "radar", tmp_path / "libplugin.so"
    (folder / "day").mkdir(parents=True)
    for number in range(files):
        (folder / "day" / str(number)).write_text("drizzle")
    shutil.copy(program("libslow_cores.so"), library)
    body = f"""
    import ctypes
    ctypes.CDLL("{library}")
    job.input("{folder}")
    for step in job.supersteps(1):
        step.print("ran")
    """
    command = script(tmp_path, body)

    def runs():
        options = "--shape 1 --local 1"
        result = start_job(options, *command, directory=tmp_path / "job", env=PYTHON_ENV).finish()
        assert result.status == 0, result.stderr
        return result.stdout == "ran\n"

    assert runs() and not runs()
    for name in ("0", "new"):
        (folder / "day" / name).write_text("downpour")
        assert runs() and not runs()
    with library.open("ab") as file:
        file.write(b"rebuilt")
    assert runs() and not runs()
