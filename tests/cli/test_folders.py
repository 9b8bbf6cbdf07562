"""No save is taken for missing, and no file of the user's is touched."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from local_cluster import program, run, wait_until

REFUSED, HALTED = 2, 75


def contents(folder, pattern="**/*"):
    return {path: path.read_bytes() for path in folder.glob(pattern) if path.is_file()}


def plant(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("precious")
    return path


@pytest.fixture
def archive(tmp_path):
    return tmp_path / "archive"


@pytest.fixture
def start(start_job, dawdler, tmp_path):
    def start_in_folder(options=""):
        return start_job(f"--shape 3 {options}", *dawdler.command, directory=tmp_path / "job")

    return start_in_folder


def halt(job):
    job.wait_for_superstep(1)
    job.launcher.terminate()
    assert job.finish().status == HALTED
    return job.status()["saved"]


def flip_a_byte(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def make_unreadable(path):
    """Also for root, whom no mode stops."""
    path.unlink()
    path.symlink_to(path.name)


def empty(path):
    path.write_bytes(b"")


def delete(path):
    path.unlink()


@pytest.mark.parametrize("harm", [flip_a_byte, make_unreadable, empty, delete])
@pytest.mark.parametrize("place", ["job/m0", "archive"])
def test_a_lost_record_is_not_taken_for_no_save(start, dawdler, tmp_path, archive, place, harm):
    options = f"--archive {archive}" if place == "archive" else ""
    job = start(options)
    saved = halt(job)
    if place == "archive":
        shutil.rmtree(job.directory)
    record = tmp_path / place / "record"
    sound, saves = record.read_bytes(), contents(record.parent, "saves/*")
    harm(record)

    refused = start(options).finish()
    assert refused.status == REFUSED and str(record) in refused.stderr.splitlines()[-1]
    assert saves and contents(record.parent, "saves/*") == saves

    record.unlink(missing_ok=True)
    record.write_bytes(sound)
    resumed = start(options)
    assert dawdler.finishes(resumed) and resumed.status()["resumed_from"] == saved


def test_start_over_discards_a_save_whose_record_is_lost(start, dawdler):
    job = start()
    halt(job)
    flip_a_byte(job.directory / "m0/record")
    assert dawdler.finishes(start("--start-over"))
    assert not contents(job.directory, "m0/saves/*")


def test_a_save_that_cannot_be_read_is_named_and_kept(start, dawdler):
    job = start()
    saved = halt(job)
    [(path, sound)] = contents(job.directory, "m0/saves/*").items()
    make_unreadable(path)
    refused = start().finish()
    assert refused.status == REFUSED and f"cannot read {path}" in refused.stderr

    path.unlink()
    path.write_bytes(sound)
    resumed = start()
    assert dawdler.finishes(resumed) and resumed.status()["resumed_from"] == saved


def test_an_archive_keeps_another_jobs_save(start, start_job, dawdler, archive):
    halt(start_job(f"--shape 3 --archive {archive}", *dawdler.command))
    theirs = contents(archive)
    for _ in range(2):  # so that this job has had more runs
        halt(start())
    result = start(f"--archive {archive}").finish()
    assert result.status == REFUSED and "another job's save" in result.stderr
    assert theirs.items() <= contents(archive).items()


@pytest.mark.parametrize(
    "name", ["job/key", "job/events.jsonl", "job/m4/data.csv", "job/m0", "archive/record"]
)
def test_a_file_in_the_way_is_refused_and_kept(start, tmp_path, archive, name):
    path = plant(tmp_path / name)
    result = start(f"--archive {archive} --start-over").finish()
    assert result.status == REFUSED and "is not Polder's" in result.stderr
    assert path.read_text() == "precious"


def test_the_users_files_outlive_a_crash_and_the_finish(start, dawdler, tmp_path, archive):
    paths = [plant(tmp_path / "job" / name) for name in ["status", "record", "output/map"]]
    job = start(f"--local 3 --archive {archive} --save-every job=1")
    lost = job.wait_for(lambda status: status["job_save"] > 0)["machines"][2]
    folder = job.directory / lost["id"]
    save = wait_until(lambda: list((archive / "saves").glob("*-seat-0")), "a save")[0].name
    paths += [plant(folder / "notes"), plant(folder / "saves/mine.partial")]
    paths += [plant(archive / "saves" / f"{save}.bak"), plant(job.directory / "m3/status")]
    job.signal_machine(lost)
    wait_until(lambda: not (folder / "lock").exists(), "the lost machine's folder to be cleared")
    assert not list(folder.glob("saves/job-*"))
    assert dawdler.finishes(job)
    assert [path.read_text() for path in paths] == len(paths) * ["precious"]


@pytest.fixture
def public():
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o777)
        yield Path(name)


def test_a_job_of_another_primary_group_can_be_stopped(public, start_job, dawdler):
    def user(group):
        return ["setpriv", "--reuid=65534", f"--regid={group}", "--groups=100,65534"]

    if run(*user(100), "test", "-x", program("polder")).status != 0:
        pytest.skip("it takes root, and a build that other users can reach")
    command = *dawdler.command[:2], public / "gate"
    prefix = ["env", "--chdir", str(public), *user(100)]
    job = start_job("--shape 1", *command, directory=public / "job", prefix=prefix)
    job.wait_for_superstep(1)
    stop = run(*user(65534), program("polder"), "stop", "--dir", job.directory)
    assert stop.status == 0, stop.stderr
    assert job.finish().status == HALTED
