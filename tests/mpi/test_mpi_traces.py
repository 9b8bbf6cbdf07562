"""The job's record leads a resume to all notes on a program's files, or tells that some lack."""

import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import has_exited, signal_processes, wait_until
from mpi_programs import (
    CALM,
    ON_OWN_DISK,
    build,
    inside,
    needs_image,
    rounds_in,
    wait_for_work,
    with_trap,
)

pytestmark = needs_image

AFRESH = "--accept-changed-inputs"


@pytest.fixture(autouse=True)
def gates(tmp_path, monkeypatch):
    monkeypatch.setenv("STOP_FILE", str(tmp_path / "stop"))
    monkeypatch.setenv("LAST_FILE", str(tmp_path / "last"))


def stopped_job(start_job, folder, *command):
    """A function that resumes it. Its only job save is that of the stop."""

    def start(flags=""):
        options = f"--shape 2 --local 1 --save-every job=1000000 {CALM} {flags}"
        where = {"prefix": inside(folder / "home"), "directory": folder / "job"}
        return start_job(options, *command, **where)

    job = start()
    job.wait_for_superstep(4)
    job.launcher.terminate()
    assert job.finish().status == 75
    return start


def after_detour(start_job, folder, wrapper, *arguments):
    (folder / "out").mkdir()
    ours = build(folder, "polder-mpicc", "detour.c")
    resume = stopped_job(start_job, folder, *wrapper, ours, folder / "out/warning", *arguments)
    (folder / "last").touch()
    assert resume().finish().status == 1
    assert (folder / "out/warning").exists()
    for disk in folder.glob("home/disk*"):
        shutil.rmtree(disk)
    (folder / "last").rename(folder / "stop")
    return resume


def consent_in(result):
    assert result.status == 1, result.stderr
    return re.findall(r"create a file named (\S+)", result.stderr)[0]


def test_a_folder_that_only_the_record_leads_to(start_job, tmp_path):
    result = after_detour(start_job, tmp_path, ON_OWN_DISK)(AFRESH).finish()
    assert result.status == 0, result.stderr
    assert [path.name[:19] for path in (tmp_path / "out").iterdir()] == [".polder-undo-taken-"]


@pytest.mark.parametrize("remedy", ["bring them back", "consent"])
def test_notes_that_were_deleted_are_missed(start_job, tmp_path, remedy):
    resume = after_detour(start_job, tmp_path, [])
    out = tmp_path / "out"
    (notes,) = out.glob(".polder-undo-*")
    notes.rename(tmp_path / "bin")
    for flags in AFRESH, "":
        result = resume(flags).finish()
        consent = out / consent_in(result)
        assert f"changed {out}/warning" in result.stderr
    if remedy == "consent":
        (out / "warning").rename(consent)
    else:
        shutil.move(tmp_path / "bin", notes)
    result = resume(AFRESH).finish()
    assert result.status == 0, result.stderr
    assert not any(path.exists() for path in (out / "warning", consent, notes))


def test_a_command_that_ran_on_an_absent_host_is_named(start_job, tmp_path):
    command = "echo warning >> ../../out/warning"
    result = after_detour(start_job, tmp_path, ON_OWN_DISK, command)(AFRESH).finish()
    assert consent_in(result) and f"ran `{command}`" in result.stderr


def test_changed_inputs_after_a_crash_in_the_removal_of_notes(start_job, tmp_path):
    ours = build(tmp_path, "polder-mpicc", "ledger.c")
    resume = stopped_job(start_job, tmp_path, *with_trap(tmp_path), ours, 0)
    for name in "stand-still-at-the-end", "stop":
        (tmp_path / name).touch()
    job = resume()
    wait_until(lambda: not (tmp_path / "stand-still-at-the-end").exists(), "the removal")
    job.kill()
    assert consent_in(resume(AFRESH).finish())


def test_a_worker_that_freezes_just_before_an_append(start_job, tmp_path):
    ours = build(tmp_path, "polder-mpicc", "ledger.c")
    options = "--shape 3 --local 3 --spares 1 --save-every job=31"
    job = start_job(options, *with_trap(tmp_path), ours, 0, prefix=inside(tmp_path / "home"))
    wait_for_work(job)
    (tmp_path / "freeze-before").touch()
    wait_until((tmp_path / "frozen").is_symlink, "a frozen worker")
    worker, agent = map(int, os.readlink(tmp_path / "frozen").split())
    wait_until(lambda: ") T " in Path(f"/proc/{worker}/stat").read_text(), "its standstill")
    of_all = tmp_path / "home/of-all"
    goal = of_all.stat().st_size + 40
    wait_until(lambda: "stands still" in job.stderr or of_all.stat().st_size > goal, "a successor")
    signal_processes([worker, agent], signal.SIGCONT)
    wait_until(lambda: has_exited(worker), "the end of the frozen worker")
    (tmp_path / "stop").touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    rounds = list(map(str, range(int(rounds_in(result.stdout)))))
    assert of_all.read_text().split() == [line for line in rounds for _ in range(3)]
    assert (tmp_path / "home/done/log").read_text().split() == ["0", *rounds]
