"""An MPI program's files end as under MPICH, whatever was done to them after a save."""

import re
from pathlib import Path

import pytest

from local_cluster import run, wait_until
from mpi_programs import (
    CALM,
    ON_OWN_DISK,
    TWO_PODS,
    after_new_boot,
    build_both,
    crash_every_pod,
    files_in,
    inside,
    needs_image,
    rounds_in,
    run_mpich,
    stop,
    wait_for_work,
    with_trap,
)

pytestmark = needs_image


class Ledger:
    """A job of ledger.c that has changed its files after its last save, and has failed."""

    def __init__(self, start_job, folder, how, saved_bytes=0):
        self.start_job, self.folder, self.how = start_job, folder, how
        self.home = folder / "ours"
        self.ours, self.theirs = build_both(folder, "mpicc", "ledger.c")
        job = self.start()
        wait_until((self.home / "counter").exists, "a first round")
        wait_until(lambda: (self.home / "of-all").stat().st_size >= saved_bytes, "more rounds")
        job.launcher.terminate()
        assert job.finish().status == 75
        saved = (self.home / "of-all").stat().st_size
        job = self.start()
        wait_until(lambda: (self.home / "of-all").stat().st_size > saved + 40, "further rounds")
        (folder / "last").touch()
        assert job.finish().status == 1
        (folder / "last").rename(folder / "stop")

    def start(self, flag=""):
        options = f"--shape 2x2 --local 1 --save-every job=1000000 {CALM} {flag}"
        where = {"prefix": inside(self.home), "directory": self.folder / "job"}
        return self.start_job(options, self.ours, 0, self.how, **where)

    def finish_as_mpich(self, flag=""):
        result = self.start(flag).finish()
        assert result.status == 0, result.stderr
        for taken in self.home.glob(".polder-undo-taken-*"):
            taken.rename(self.folder / "taken")
        run_mpich(self.folder / "theirs", 4, self.theirs, rounds_in(result.stdout), self.how)
        assert files_in(self.home) == files_in(self.folder / "theirs")


@pytest.fixture(autouse=True)
def gates(tmp_path, monkeypatch):
    monkeypatch.setenv("STOP_FILE", str(tmp_path / "stop"))
    monkeypatch.setenv("LAST_FILE", str(tmp_path / "last"))


@pytest.mark.parametrize("how", ["small", "large"])
def test_a_resume_that_observes_afresh_takes_back_later_changes(start_job, tmp_path, how):
    ledger = Ledger(start_job, tmp_path, how)
    with (ledger.home / "of-all").open("a") as file:
        file.write("by hand\n")
    ledger.finish_as_mpich("--accept-changed-inputs")
    assert next(tmp_path.glob("taken/of-all.*")).read_text().endswith("by hand\n")


def test_what_cannot_be_taken_back_is_named(start_job, tmp_path):
    ledger = Ledger(start_job, tmp_path, "command")
    home = ledger.home
    before = (home / "of-all").read_bytes()
    for flag in "--accept-changed-inputs", "":
        result = ledger.start(flag).finish()
        assert result.status == 1
        assert (home / "of-all").read_bytes() == before
    assert "the command `echo 2 >> by-command`" in result.stderr
    (home / "by-command").unlink()
    Path(home, re.findall(r"create the file (\S+),", result.stderr)[0]).touch()
    ledger.finish_as_mpich()


def test_an_empty_file_takes_the_place_of_a_lost_one(start_job, tmp_path):
    ledger = Ledger(start_job, tmp_path, "small", saved_bytes=24)  # so that no rank has a copy
    ledger.home.rename(tmp_path / "lost")
    (tmp_path / "stop").unlink()
    identity = next(tmp_path.glob("lost/.polder-undo-*/identity")).read_bytes()[::-1].hex()
    ledger.home.mkdir()
    (ledger.home / f".polder-undo-lost-{identity}").touch()  # the notes are lost too
    assert "goes on with of-all" in ledger.start("--accept-changed-inputs").finish().stderr
    (ledger.home / "of-all").touch()
    job = ledger.start("--accept-changed-inputs")
    wait_until(lambda: (ledger.home / "of-all").stat().st_size > 40 or job.launcher.poll(), "lines")
    (tmp_path / "stop").touch()
    assert job.finish().status == 0


@pytest.mark.parametrize("reboots", [False, True])
def test_a_replay_leaves_alone_what_has_been_renamed(start_job, tmp_path, reboots):
    ours, theirs = build_both(tmp_path, "mpicc", "restarts.c")
    boot = after_new_boot(tmp_path) if reboots else []
    where = {"prefix": boot + inside(tmp_path / "ours"), "directory": tmp_path / "job"}
    job = start_job(TWO_PODS, ours, 0, **where)
    crash_every_pod(job)
    wait_for_work(job)
    job.kill()
    stop(start_job(TWO_PODS, ours, 0, **where))
    job = start_job(TWO_PODS, ours, 0, **where)
    wait_for_work(job)
    finish_restarts(job, tmp_path, theirs)


@pytest.mark.parametrize("shares_start", [True, False])
def test_equal_lines_of_a_rank_that_dies_as_it_appends(start_job, tmp_path, shares_start):
    ours, theirs = build_both(tmp_path, "mpicc", "restarts.c")
    command, prefix = [*with_trap(tmp_path), ours, 0], inside(tmp_path / "ours")
    if not shares_start:
        command, prefix = [*ON_OWN_DISK, *command, "../ours"], inside(tmp_path)
    job = start_job(TWO_PODS, *command, prefix=prefix)
    for order in tmp_path / "die-before", tmp_path / "die-after":
        wait_for_work(job)
        order.touch()
        wait_until(lambda: not order.exists(), "a crash")
    wait_for_work(job)
    finish_restarts(job, tmp_path, theirs)


def finish_restarts(job, tmp_path, theirs):
    (tmp_path / "stop").touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    run_mpich(tmp_path / "theirs", 6, theirs, rounds_in(result.stdout))
    found, expected = files_in(tmp_path / "ours"), files_in(tmp_path / "theirs")
    assert sorted(found.pop("alike")) == sorted(expected.pop("alike"))
    assert found == expected


def test_a_file_under_several_names_and_the_variables_of_a_command(tmp_path):
    ours, theirs = build_both(tmp_path, "mpicc", "surroundings.c")
    result = run(*inside(tmp_path / "ours"), ours)
    assert result.stdout == run_mpich(tmp_path / "theirs", 1, theirs), result.stderr
    assert files_in(tmp_path / "ours") == files_in(tmp_path / "theirs")
