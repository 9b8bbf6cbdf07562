"""Job saves that earlier releases wrote can still be resumed.

If a change breaks this, users' saves break too. See "Versions" in docs/formats.md.
"""

import filecmp
import shutil
from pathlib import Path

import pytest

from local_cluster import program, wait_until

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


@pytest.mark.xfail(strict=True, reason="a run records itself before its workers can fail")
def test_a_failed_resume_leaves_the_old_records_as_they_are(start_job, tmp_path):
    job = shutil.copytree(Path(__file__).parent / "format-1-b48aecc/job", tmp_path / "job")
    old = records(job)
    start_job("--shape 2x2 --accept-changed-program", program("settler"), directory=job).finish()
    assert records(job) == old


def test_changed_arguments_are_not_accepted(resume):
    refused = resume("--accept-changed-program", "more").finish()
    assert refused.status == REFUSED and "arguments changed" in refused.stderr
