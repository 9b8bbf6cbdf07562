"""Job saves that earlier releases wrote can still be resumed.

If a change breaks this, users' saves break too. See "Versions" in docs/formats.md.
"""

import filecmp
import shutil
from pathlib import Path

import pytest

from local_cluster import SANITIZER, program, wait_until
from scripted import PYTHON, PYTHON_ENV

FIXTURES = sorted(Path(__file__).parent.glob("format-*"))
ARCHIVED = [fixture for fixture in FIXTURES if (fixture / "archive").exists()]
SAVED = 7
LINES_AFTER_THE_SAVE = 18
REFUSED = 2


@pytest.fixture(params=FIXTURES, ids=lambda path: path.name)
def fixture(request):
    return request.param


@pytest.fixture
def resume(fixture, start_job, tmp_path):
    directory = shutil.copytree(fixture / "job", tmp_path / "job")

    def start(options, *arguments, env=None):
        command = [program("veteran-moved"), *arguments]
        return start_job(f"--shape 2x2 {options}", *command, directory=directory, env=env)

    return start


def records(directory):
    return {path.read_bytes() for path in directory.glob("*/record")}


def check_end(job, fixture):
    result = job.finish()
    assert result.status == 0, result.stderr
    assert job.status()["resumed_from"] == SAVED
    whole_run = (fixture / "output.txt").read_text().splitlines()
    assert result.stdout.splitlines() == whole_run[-LINES_AFTER_THE_SAVE:]


def test_a_rebuilt_program_resumes_once_it_is_accepted(fixture, resume):
    refused = resume("").finish()
    assert refused.status == REFUSED and "--accept-changed-program" in refused.stderr
    check_end(resume("--accept-changed-program"), fixture)


def test_it_resumes_on_another_number_of_machines(fixture, resume):
    check_end(resume("--accept-changed-program --local 6"), fixture)


@pytest.mark.parametrize("fixture", ARCHIVED, ids=lambda path: path.name)
@pytest.mark.parametrize("options", ["", "--local 6"])
def test_it_resumes_from_its_archive_alone(fixture, start_job, tmp_path, options):
    archive = shutil.copytree(fixture / "archive", tmp_path / "archive")
    flags = f"--shape 2x2 --accept-changed-program --archive {archive} {options}"
    check_end(start_job(flags, program("veteran-moved")), fixture)


def test_it_stays_accepted_before_it_has_saved_anything(fixture, resume):
    stalled = resume("--accept-changed-program", env={"VETERAN_STALLS": "1"})
    old = records(fixture / "job")
    wait_until(lambda: records(stalled.directory).isdisjoint(old), "the new records")
    stalled.kill()
    check_end(resume(""), fixture)


@pytest.mark.parametrize("fixture", ARCHIVED, ids=lambda path: path.name)
def test_a_failed_resume_leaves_the_old_save_as_it_is(fixture, start_job, tmp_path):
    copy = shutil.copytree(fixture, tmp_path / "copy")
    files = list(fixture.glob("**/saves/*"))

    def resume(name):
        flags = f"--shape 2x2 --accept-changed-program --archive {copy}/archive"
        return start_job(flags, program(name), directory=copy / "job")

    assert resume("settler").finish().status == 1  # its declarations differ
    changed = [path for path in files if not filecmp.cmp(path, copy / path.relative_to(fixture))]
    assert files and not changed
    check_end(resume("veteran-moved"), fixture)


def test_changed_arguments_are_not_accepted(resume):
    refused = resume("--accept-changed-program", "more").finish()
    assert refused.status == REFUSED and "arguments changed" in refused.stderr


# The save is at superstep 48 of this program, where it had left by `return True`.
SETTLER = """
import numpy as np
import polder

def settle(job, residual, found):
    for step in job.supersteps(50):
        step.sum(residual, 3.0 - step.number)
        step.wait()
        if step.get(residual) <= 0:
            %s
    %s

with polder.Job() as job:
    residual, total = job.state("residual", np.float64), job.state("total", np.int64)
    found = []
    %s
    for step in job.supersteps(400):
        step.set(total, step.get(total) + (1 if found else 1000))
    job.print(job.get(total))
"""
CALL = "settle(job, residual, found)"


@pytest.mark.skipif(bool(SANITIZER), reason="the save names the interpreter as its program")
@pytest.mark.parametrize(
    "parts, is_known",
    [
        (("return True", "return False", f"found = {CALL}"), False),
        (("found = True; break", "return found", f"found = {CALL}"), False),
        (("found.append(1); break", "pass", CALL), False),
        (("break", "else: return False\n    return True", f"found = {CALL}"), False),
        (("break", "return True", f"found = {CALL}"), True),
        (("found.append(1); raise OSError", "return True", f"found = {CALL}"), True),
        (("global done; done = 1; break", "pass", f"done = 0; {CALL}; found = done"), False),
        (("note(); break", "pass", f"note = lambda: found.append(1); {CALL}"), False),
        (("return True", "return False", f"{CALL}; found = True"), True),
    ],
)
def test_a_save_without_exits_is_refused_where_one_matters(start_job, tmp_path, parts, is_known):
    directory = shutil.copytree(Path(__file__).parent / "python-cd084d8/job", tmp_path / "job")

    def resume(parts):
        (tmp_path / "model.py").write_text(SETTLER % parts)
        options, prefix = "--shape 1 --accept-changed-program", ["env", "-C", str(tmp_path)]
        command = *PYTHON, "model.py"
        return start_job(options, *command, directory=directory, env=PYTHON_ENV, prefix=prefix)

    result = resume(parts).finish()
    if not is_known:
        assert result.status == 1 and "ran out or was left early" in result.stderr, result
        result = resume(("break", "return True", f"found = {CALL}")).finish()
    assert (result.status, result.stdout) == (0, "400\n"), result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="upgraded-save-forgets-a-return-and-answers-wrongly"
)
def test_a_save_without_exits_gives_no_wrong_result_in_cpp(start_job, tmp_path):
    directory = shutil.copytree(Path(__file__).parent / "python-cd084d8/job", tmp_path / "job")
    (tmp_path / "model.py").touch()  # the save names it as an argument
    options, prefix = "--shape 1 --accept-changed-program", ["env", "-C", str(tmp_path)]
    job = start_job(options, program("settler"), "model.py", directory=directory, prefix=prefix)
    result = job.finish()
    assert result.stdout in ("400\n", ""), result.stderr
