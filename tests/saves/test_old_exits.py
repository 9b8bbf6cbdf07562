"""A save of an earlier release that lacks what a loop was left with needs the user's word."""

import shutil
from pathlib import Path

import pytest

from local_cluster import SANITIZER, program
from scripted import PYTHON, PYTHON_ENV

ACCEPT = "--accept-incomplete-save"


@pytest.fixture
def resume(start_job, tmp_path):
    def finish(fixture, flags, *command):
        if not (directory := tmp_path / "job").exists():
            shutil.copytree(Path(__file__).parent / fixture / "job", directory)
        options = f"--shape 1 --accept-changed-program {flags}"
        prefix = ["env", "-C", str(tmp_path)]
        job = start_job(options, *command, directory=directory, env=PYTHON_ENV, prefix=prefix)
        return job.finish()

    return finish


def check_refusal(result, words):
    assert (result.status, result.stdout) == (1, ""), result
    assert "was left early" in result.stderr and words in result.stderr and ACCEPT in result.stderr


def test_a_save_without_exits_is_refused_in_cpp(resume, tmp_path):
    (tmp_path / "model.py").touch()  # the save names it as an argument
    check_refusal(resume("python-cd084d8", "", program("settler"), "model.py"), "settler.cpp:9")


# The save is at superstep 48 of this program, where it had left by `return True`.
SETTLER = """
import numpy as np
import polder

def settle(job, residual):
    for step in job.supersteps(50):
        step.sum(residual, 3.0 - step.number)
        step.wait()
        if step.get(residual) <= 0:
            %s
    return %s

with polder.Job() as job:
    residual, total = job.state("residual", np.float64), job.state("total", np.int64)
    found = settle(job, residual)
    for step in job.supersteps(400):
        step.set(total, step.get(total) + (1 if found else 1000))
    job.print(job.get(total))
"""


@pytest.mark.skipif(bool(SANITIZER), reason="the save names the interpreter as its program")
def test_a_save_without_exits_opens_once_the_outcome_is_in_the_program(resume, tmp_path):
    for parts in ("return True", False), ("break", True):
        (tmp_path / "model.py").write_text(SETTLER % parts)
        check_refusal(resume("python-cd084d8", "", *PYTHON, "model.py"), "model.py:6")
    result = resume("python-cd084d8", ACCEPT, *PYTHON, "model.py")
    assert (result.status, result.stdout) == (0, "400\n"), result.stderr


def test_a_save_that_has_dropped_views_is_refused_until_it_is_accepted(resume, tmp_path):
    """0.3.0 wrote it with POLDER_CHECK=1, under which it dropped views of any size."""
    (tmp_path / "folder").mkdir()
    (tmp_path / "folder/go").touch()
    command = program("forgetful"), "returns-after-wait", "folder", 8
    check_refusal(resume("dropped-views-114586f", "", *command), "before wait()")
    assert resume("dropped-views-114586f", ACCEPT, *command).status == 0


@pytest.mark.skipif(bool(SANITIZER), reason="the save names the interpreter as its program")
def test_inner_loops_do_not_cover_up_an_exit(resume, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "inner-loop-of-0.2.0.tar.xz", tmp_path)
    check_refusal(resume("", "", *PYTHON, "model.py"), "model.py:6")
    model = tmp_path / "model.py"
    model.write_text(model.read_text().replace("return False", "return True").replace("0.005", "0"))
    assert resume("", ACCEPT, *PYTHON, "model.py").stdout == "1000\n"


@pytest.mark.skipif(bool(SANITIZER), reason="the save names the interpreter as its program")
def test_an_older_save_with_a_file_that_a_library_held_needs_consent(resume, tmp_path):
    """Its program kept `rows.gz` open. The one beside it has followed the remedy."""
    shutil.unpack_archive(Path(__file__).parent / "gzip-of-40150740.tar.xz", tmp_path)
    result = resume("", "", *PYTHON, "model.py")
    assert result.status == 1 and "/rows.gz' open when an earlier release" in result.stderr, result
    assert resume("", ACCEPT, *PYTHON, "model.py").stdout == "1000\n"


def test_a_command_before_a_break_is_left_out_once_the_loop_is_ended(resume, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "command-of-0.3.0.tar.xz", tmp_path)
    (tmp_path / "note.txt").write_text("newer")
    result = resume("", "", program("spin-up"))
    assert (result.status, result.stdout) == (0, "500\n"), result.stderr
    assert (tmp_path / "note.txt").read_text() == "newer"


@pytest.mark.skipif(bool(SANITIZER), reason="the save names the interpreter as its program")
def test_a_return_in_a_last_superstep_is_not_forgotten(resume, tmp_path):
    """The saved loop took four supersteps, so with that count the counts show nothing amiss."""
    (tmp_path / "model.py").write_text(SETTLER.replace("(50)", "(4)") % ("return True", False))
    check_refusal(resume("python-cd084d8", "", *PYTHON, "model.py"), "rule out a `return`")
