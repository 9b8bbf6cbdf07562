"""After a fault, each habit must have left the files that it leaves without Polder."""

import os
import shutil
from pathlib import Path

import pytest

from faults import file_habits
from faults.file_habits import MOMENTS
from faults.test_power_cuts import mount_disks  # noqa: F401
from languages.test_fortran import build
from local_cluster import BUILD, SANITIZER, run, wait_until
from scripted import PYTHON, PYTHON_ENV

HABITS = list(file_habits.HABITS)
FILLING = ["fills_its_own_file", "clears_old_frames", "holds_a_file_that_is_renamed"]


def contents(folder):
    return {
        str(path.relative_to(folder)): None if path.is_dir() else path.read_text()
        for path in folder.rglob("*")
    }


class Trial:
    def __init__(self, start_job, path, monkeypatch):
        self.start_job, self.path, self.monkeypatch = start_job, path, monkeypatch
        self.arrivals = 0

    def prepare(self, names, pods=2):
        self.names, self.ranks = names, 3 * pods
        for name in names:
            (self.path / "serial" / name).mkdir(parents=True)
            (self.path / "out" / name).mkdir(parents=True)
        for now in MOMENTS:
            for rank in range(self.ranks):
                file_habits.act(names, self.path / "serial", now, rank)
        self.monkeypatch.chdir(self.path)

    def start(self, options="", directory="job", prefix=(), **env):
        flags = f"--shape {self.ranks // 3}x3 --local {self.ranks} --spares 1 --dead-after 20"
        self.job = self.start_job(
            f"{flags} --save-every job=4 --save-every pod=1000 {options}",
            *prefix,
            *PYTHON,
            file_habits.__file__,
            *(f"habit:{name}" for name in self.names),
            env={**PYTHON_ENV, **env},
            directory=self.path / directory,
            prefix=["env", "--chdir", self.path / "out"],
        )
        self.await_arrivals(self.ranks)
        self.job.wait_for(lambda now: now["saved"] == 4)

    def await_arrivals(self, more):
        self.arrivals += more

        def has_ended():
            return self.job.launcher.poll() is not None

        wait_until(
            lambda: len([*self.path.glob("arrived-*")]) == self.arrivals or has_ended(), "the gate"
        )
        assert not has_ended(), self.job.stderr

    def crash(self, pod):
        status = self.job.wait_for(lambda now: all(one["protected"] for one in now["pods"]))
        before = status["pods"][pod]["rollbacks"]
        self.job.signal_machine(next(one for one in status["machines"] if one["pod"] == pod))
        self.await_arrivals(3)
        self.job.wait_for(lambda now: now["pods"][pod]["rollbacks"] > before)

    def finish(self):
        (self.path / "go").touch()
        assert self.job.finish().status == 0, self.job.stderr
        assert contents(self.path / "out") == contents(self.path / "serial")


@pytest.fixture
def trial(start_job, tmp_path, monkeypatch):
    return Trial(start_job, tmp_path, monkeypatch)


@pytest.mark.parametrize("pods", [(0,), (1, 1)], ids=str)
def test_through_crashes(trial, pods):
    trial.prepare(HABITS)
    trial.start()
    for pod in pods:
        trial.crash(pod)
    trial.finish()


def test_through_a_resume_and_a_crash(trial):
    trial.prepare(HABITS)
    trial.start()
    trial.job.kill()
    trial.start(RESUMED="1")
    trial.crash(1)
    trial.finish()


def test_through_a_resume_of_pods_that_the_plan_leaves_out(trial):
    trial.prepare(HABITS)
    trial.start("--watched-pods 1")
    trial.job.kill()
    trial.start("--watched-pods 1", RESUMED="1")
    trial.finish()


def test_through_a_power_cut(mount_disks, trial):  # noqa: F811
    disks = mount_disks(trial.path / "out", trial.path / "disk")
    (trial.path / "out/lost+found").rmdir()
    trial.prepare(FILLING)
    assert run("sync", "--file-system", trial.path / "out").status == 0
    trial.start(directory="disk/job")
    trial.job.kill()
    for disk in disks:
        disk.cut_power()
    trial.start(directory="disk/job")
    trial.finish()


@pytest.mark.parametrize("fate", ["lost", "moved"])
def test_through_a_resume_without_the_old_folder(trial, fate):
    options = f"--archive {trial.path}/archive" if fate == "lost" else ""
    trial.prepare(FILLING)
    trial.start(options)
    trial.job.kill()
    (trial.path / "elsewhere").mkdir()
    moved = (trial.path / "job").rename(trial.path / "elsewhere/job")
    if fate == "lost":
        shutil.rmtree(moved)
    trial.start(options, "elsewhere/job")
    trial.finish()


@pytest.mark.parametrize("redirection", [">>../log", ">../log"])
def test_all_ranks_may_send_their_standard_output_to_one_file(trial, redirection):
    trial.prepare(FILLING)
    trial.start(prefix=["sh", "-c", f'exec "$@" {redirection}', "-"])
    trial.crash(1)
    trial.finish()


@pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build of the library")
@pytest.mark.parametrize(
    "language, way",
    [
        *(("fortran", way) for way in "replace unknown stream append reopened".split()),
        *(("c++", way) for way in "plain moved thread append".split()),
    ],
)
def test_open_streams_go_on_from_a_save(start_job, tmp_path, monkeypatch, language, way):
    monkeypatch.chdir(tmp_path)
    program = BUILD / "bin/streamer"
    if language == "fortran":
        program = build(tmp_path, "tests/faults/recorder.f90")
        (tmp_path / "rain").write_text("".join(f"{hour}\n" for hour in range(20)))
    words = "--shape 3 --local 3 --save-every job=4", program, way
    first = start_job(*words)
    first.wait_for(lambda now: now["saved"] == 4)
    wait_until(lambda: len([*tmp_path.glob("arrived-*")]) == 3, "the last superstep")
    first.kill()
    (tmp_path / "go").touch()
    assert start_job(*words, directory=first.directory).finish().status == 0
    assert [(tmp_path / f"series-{rank}").read_text() for rank in range(3)] == ["012345"] * 3
    for rank in range(3):
        assert (tmp_path / f"rows-{rank}").read_text() == "head\n0\n1\n2\n3\n4\n5\n"
    if language == "fortran":
        assert (tmp_path / "fort.30").read_text().split() == list("012345")
        assert (tmp_path / "bytes-0").read_text() == "012345"
        assert (tmp_path / "lines-0").read_text() == "0\n1\n"


@pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build of the library")
@pytest.mark.parametrize("way, status", [("first-use", 0), ("late", 1)])
def test_a_unit_that_a_superstep_has_opened_loses_no_row(
    start_job, tmp_path, monkeypatch, way, status
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "rain").write_text("".join(f"{hour}\n" for hour in range(20)))
    words = (
        "--shape 3 --local 3 --save-every job=4",
        build(tmp_path, "tests/faults/recorder.f90"),
        way,
    )
    first = start_job(*words)
    first.wait_for(lambda now: now["saved"] == 4)
    first.kill()
    (tmp_path / "go").touch()
    result = start_job(*words, directory=first.directory).finish()
    assert result.status == status and ("fort.20 anew" in result.stderr) == bool(status), result
    rows = (tmp_path / "rows-0").read_text().split()
    assert rows[:5] == ["head", *"0123"] if status else rows == list("012345")


def test_a_save_leaves_the_buffer_of_a_stream_alone(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    flags = "--shape 1 --local 1 --dead-after 20 --save-every job=1"
    job = start_job(flags, BUILD / "bin/frame_writer")
    assert job.finish().status == 0, job.stderr
    places = ""
    for number in range(40):
        places += "." * 2000 * (number % 10 == 9)
        places += f"{len(places)} "
    assert (tmp_path / "places-0").read_text() == places


def test_a_tuple_may_be_finished_during_a_flush(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    program = Path(__file__).with_name("tuple_builder.py")
    flags = "--shape 3 --local 3 --dead-after 20 --save-every job=2"
    job = start_job(flags, *PYTHON, program, env=PYTHON_ENV)
    assert job.finish().status == 0, job.stderr


def test_a_resume_doubles_no_line_of_a_log_that_is_held_open(trial):
    trial.prepare(["holds_a_shared_log"])
    trial.start()
    trial.job.kill()
    trial.start()
    trial.finish()


def test_a_resume_writes_the_lines_that_a_log_has_lost(trial):
    trial.prepare(["logs_in_turn"])
    trial.start()
    trial.job.kill()
    os.truncate(trial.path / "out/logs_in_turn/log", len("0\n1\n2\n3\n4\n"))
    trial.start()
    trial.finish()
