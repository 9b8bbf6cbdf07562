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


@pytest.mark.parametrize("loses", [None, "job"])
def test_an_archive_knows_what_the_finished_job_had_read(run, rain, tmp_path, loses):
    def run_with_archive():
        if loses:
            shutil.rmtree(tmp_path / loses, ignore_errors=True)
        return run(f"--archive {tmp_path / 'archive'}")

    assert run_with_archive().stdout == "drizzle\n"
    rain.write_text("downpour")
    assert run_with_archive().stdout == "downpour\n"
    assert "already finished" in run_with_archive().stderr


def test_a_job_without_its_list_of_inputs_has_not_finished(run, rain, tmp_path):
    assert run().stdout == "drizzle\n"
    for folder in tmp_path.glob("job/m*/*"):
        if folder.name in ("ledgers", "finished-inputs"):
            folder.rename(tmp_path / f"lost-{folder.parent.name}")
    rain.write_text("downpour")
    assert run().stdout == "downpour\n"


def test_arguments_that_are_grouped_otherwise_make_another_job(run):
    assert run("", "north basin", "south").stdout == "drizzle\n"
    assert run("", "north basin", "south").stdout == ""
    assert run("", "north", "basin south").stdout == "drizzle\n"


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


@pytest.mark.parametrize("reads", ["job.input('current')", "import physics"])
def test_a_link_that_is_switched_to_older_files_makes_another_job(start_job, tmp_path, reads):
    for version in "12":
        (tmp_path / version).mkdir()
        *python, _ = script(tmp_path / version, f"{reads}\njob.print('ran')")
        (tmp_path / version / "physics.py").write_text(f"RATE = {version}")
        with (tmp_path / version / "terrain").open("w") as file:
            file.truncate(65 << 20)  # too much to be compared by its content

    def runs(version):
        (tmp_path / "current").unlink(missing_ok=True)
        (tmp_path / "current").symlink_to(version)
        result = start_job(
            "--shape 1 --local 1",
            *python,
            "current/program.py",
            directory=tmp_path / "job",
            env={**PYTHON_ENV, "PYTHONDONTWRITEBYTECODE": "1"},
            prefix=["env", "-C", tmp_path],
        ).finish()
        assert result.status == 0, result.stderr
        return result.stdout == "ran\n"

    assert [runs(version) for version in "1122"] == [True, False, True, False]
