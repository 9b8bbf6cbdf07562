"""An MPI program's files end as under MPICH, wherever they lie and whatever became of the disk."""

import shutil
import tempfile
from pathlib import Path

import pytest

from local_cluster import wait_until
from mpi_programs import (
    CALM,
    ON_OWN_DISK,
    after_new_boot,
    build_both,
    files_in,
    in_mount_namespace,
    inside,
    needs_image,
    rounds_in,
    run_mpich,
    with_trap,
)

pytestmark = needs_image

RANKS = 4
AFRESH = "--accept-changed-inputs"


class Shuffle:
    """A job of shuffle.c, which writes in `out`. It has a job save only where it is stopped."""

    def __init__(self, start_job, folder):
        self.start_job, self.folder = start_job, folder
        self.out = self.home = folder / "home"
        self.prefix, self.wrapper, self.seed = [], [], 0
        self.ours, self.theirs = build_both(folder, "mpicc", "shuffle.c")

    def start(self, flags=""):
        if not (self.folder / "job").exists():
            (self.out / "old").mkdir(parents=True)
        return self.start_job(
            f"--shape 2x2 --local 1 --save-every job=1000000 {CALM} {flags}",
            *(*self.wrapper, self.ours, 0, self.out, self.seed),
            prefix=self.prefix + inside(self.home),
            directory=self.folder / "job",
            env={"STOP_FILE": str(self.folder / "stop"), "HOME": str(self.folder / "nobody")},
        )

    def lines(self):
        log = self.out / "log"
        return log.read_text().count("\n") if log.exists() else 0

    def go_on(self, flags=""):
        goal = self.lines() + 16 * RANKS
        job = self.start(flags)
        wait_until(lambda: self.lines() > goal or job.launcher.poll() is not None, "more rounds")
        assert job.launcher.poll() is None, job.finish().stderr
        return job

    def save(self, flags=""):
        job = self.go_on(flags)
        job.launcher.terminate()
        assert job.finish().status == 75

    def finish_as_mpich(self, flags="", may_ask_for=None):
        (self.folder / "stop").touch()
        result = self.start(flags).finish()
        if may_ask_for and f"Resume with {may_ask_for}" in result.stderr:
            result = self.start(may_ask_for).finish()
        assert result.status == 0, result.stderr
        for taken in sorted(self.out.rglob(".polder-undo-taken-*"), reverse=True):
            shutil.rmtree(taken)
        expected = self.folder / "expected"
        (expected / "old").mkdir(parents=True)
        rounds = rounds_in(result.stdout)
        run_mpich(self.folder / "theirs", RANKS, self.theirs, rounds, expected, self.seed)
        assert names_in(self.out) == names_in(expected)
        found = files_in(self.out)
        assert [name for name, text in files_in(expected).items() if found[name] != text] == []


def names_in(folder):
    return {str(path.relative_to(folder)) for path in folder.rglob("*")}


def restore_in_place(backup, folder):
    """As a file system goes back to a snapshot, where files keep their inodes."""
    for name in sorted(names_in(folder) - names_in(backup), reverse=True):
        if (folder / name).is_dir():
            (folder / name).rmdir()
        else:
            (folder / name).unlink()
    shutil.copytree(backup, folder, dirs_exist_ok=True)


@pytest.fixture
def shuffle(start_job, tmp_path):
    return Shuffle(start_job, tmp_path)


@pytest.mark.parametrize("start", ["the same", "unshared", "read-only"])
def test_a_resume_that_observes_afresh_takes_back_all(shuffle, tmp_path, start):
    if start != "the same":
        shuffle.out = tmp_path / "out"
    if start == "unshared":
        shuffle.wrapper = ON_OWN_DISK
    if start == "read-only":
        shuffle.home.mkdir()
        shuffle.prefix = in_mount_namespace('mount -o bind,ro "$0" "$0"', shuffle.home)
    shuffle.save()
    shuffle.go_on().kill()
    shuffle.finish_as_mpich(AFRESH)


def test_a_replay_after_a_boot_knows_another_file_system(shuffle, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as out:
        shuffle.out, shuffle.prefix = Path(out), after_new_boot(tmp_path)
        shuffle.save()
        shuffle.go_on().kill()
        shuffle.finish_as_mpich()


@pytest.mark.parametrize("name", ["home", "job"])
def test_a_disk_that_goes_back_to_the_save(shuffle, tmp_path, name):
    shuffle.save()
    shutil.copytree(tmp_path / name, tmp_path / "backup")
    saves = set(tmp_path.glob("job/*/saves/*"))
    shuffle.go_on().kill()
    assert saves >= set(tmp_path.glob("job/*/saves/job-*"))
    restore_in_place(tmp_path / "backup", tmp_path / name)
    # A backup of the job may have a few observed values, after which the files cannot be replayed.
    shuffle.finish_as_mpich(may_ask_for=AFRESH if name == "job" else None)


def test_a_log_that_is_removed_between_runs_is_missed(shuffle, tmp_path):
    shuffle.save()
    (shuffle.out / "log").rename(tmp_path / "log")
    assert "goes on with " + str(shuffle.out / "log") in shuffle.start().finish().stderr
    shutil.copy2(tmp_path / "log", shuffle.out)
    shuffle.finish_as_mpich()


def test_a_crash_just_after_the_notes_are_removed(shuffle, tmp_path):
    shuffle.wrapper = with_trap(tmp_path)
    shuffle.go_on().kill()
    (tmp_path / "die-at-the-end").touch()
    shuffle.finish_as_mpich()
    assert not (tmp_path / "die-at-the-end").exists()
