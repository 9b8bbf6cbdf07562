"""A resume finds the notes on a program's files, and takes back the right renames."""

import shutil
import signal

import pytest

from cli.test_cluster_form import reserve_ports  # noqa: F401
from local_cluster import program, run, signal_processes, wait_until
from scripted import PYTHON, PYTHON_ENV

# The job save is at 4, and the power is cut in 7.
PROGRAM = """
import os, time
from pathlib import Path
import polder

def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.02)

def act(n, rank):
{act}

with polder.Job() as job:
    act(None, job.rank)
    for step in job.supersteps(10):
        if step.number == 7:
            Path(f"../at-{{job.rank}}").touch()
            await_file("../go")
        act(step.number, job.rank)
"""

TABLE = """
    if rank == 0:
        with open("table", "w" if n is None else "a") as file:
            print(n, file=file)
"""
FRAMES = """
    if (n, rank) == (None, 0):
        for old in Path().glob("frame-*"):
            old.unlink()
    if n and rank == 1:
        Path(f"frame-{n}").write_text(str(n))
"""
ROWS = ["None", *map(str, range(10))]


class Site:
    def __init__(self, start_job, path):
        self.start_job, self.path, self.out = start_job, path, path / "out"
        self.out.mkdir()

    def start(self, options, fleet="--local 6", directory="job", saves="job=4"):
        return self.start_job(
            f"--shape 2x3 {fleet} --dead-after 20 --save-every {saves} {options}",
            *PYTHON,
            self.path / "program.py",
            env=PYTHON_ENV,
            directory=self.path / directory,
            prefix=["env", "--chdir", self.out],
        )

    def cut_power(self, act=None, options=""):
        if act:
            (self.path / "program.py").write_text(PROGRAM.format(act=act))
        job = self.start(options)
        wait_until(lambda: len([*self.path.glob("at-*")]) == 6, "the gate")
        job.wait_for(lambda now: now["saved"] == 4)
        job.kill()
        (self.path / "go").touch()

    def crash(self, act, saves=True):
        """Of rank 3's machine, in place of the power cut. Then the job finishes."""
        (self.path / "program.py").write_text(PROGRAM.format(act=act))
        job = self.start("--spares 1 --save-every pod=1000", saves="job=4" if saves else "job=1000")
        wait_until(lambda: len([*self.path.glob("at-*")]) == 6, "the gate")
        status = job.wait_for(
            lambda now: (now["saved"] == 4 or not saves) and now["pods"][1]["protected"]
        )
        job.signal_machine(next(one for one in status["machines"] if one["pod"] == 1))
        job.wait_for(lambda now: now["pods"][1]["rollbacks"])
        (self.path / "go").touch()
        assert job.finish().status == 0, job.stderr

    def finish(self, options=""):
        result = self.start(options).finish()
        assert result.status == 0, result.stderr

    def rows(self, name="table"):
        return (self.out / name).read_text().split()


@pytest.fixture
def site(start_job, tmp_path):
    return Site(start_job, tmp_path)


@pytest.mark.parametrize("first, second", [("", "--archive ../kept"), ("--archive ../kept", "")])
def test_a_resume_may_add_or_drop_the_archive(site, first, second):
    site.cut_power(TABLE, first)
    site.finish(second)
    assert site.rows() == ROWS


def test_a_power_cut_may_keep_the_notes_of_rows_that_it_loses(site):
    site.cut_power(TABLE)
    (site.out / "table").write_text("".join(f"{row}\n" for row in ROWS[:5]))
    site.finish()
    assert site.rows() == ROWS


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
def test_no_file_is_emptied_while_the_notes_are_missing(site, options):
    site.cut_power(FRAMES)
    [notes] = site.path.glob("job/.polder-changes-*")
    aside = notes.rename(site.path / "aside")
    result = site.start(options).finish()
    assert result.status == 1 and "no note of what it holds" in result.stderr
    assert site.rows("frame-1") == ["1"]
    shutil.copytree(aside, notes, dirs_exist_ok=True)
    site.finish()
    assert [site.rows(f"frame-{n}") for n in range(1, 10)] == [[row] for row in ROWS[2:]]


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
def test_a_table_of_one_rank_needs_no_notes(site, options):
    site.cut_power(TABLE)
    shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    site.finish(options)
    assert site.rows() == ROWS


def resume_several_hosts_without_notes(site, reserve_ports, act, options):  # noqa: F811
    ports, key = [reserve_ports() for _ in range(6)], site.path / "key"
    run(program("polder"), "keygen", key)
    fleet = f"--machines 6 --key {key} --join " + ",".join(f"localhost:{at}" for at in ports[:3])

    def start(more):
        return [site.start(more, f"{fleet} --port {at} --domain d{at}", f"at{at}") for at in ports]

    (site.path / "program.py").write_text(PROGRAM.format(act=act))
    hosts = start("")
    wait_until(lambda: len([*site.path.glob("at-*")]) == 6, "the gate")
    for host in hosts:
        host.wait_for(lambda now: now["saved"] == 4)
    for host in hosts:
        signal_processes(host.processes(), signal.SIGSTOP)
    for host in hosts:
        host.kill()
    (site.path / "go").touch()
    shutil.rmtree(*site.out.glob(".polder-changes-*"))
    return [host.finish() for host in start(options)]


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
def test_several_hosts_empty_no_file_without_notes(site, reserve_ports, options):  # noqa: F811
    results = resume_several_hosts_without_notes(site, reserve_ports, TABLE, options)
    assert [result.status for result in results] == [0] * 6
    assert site.rows() == ROWS


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
def test_several_hosts_remove_no_frame_without_notes(site, reserve_ports, options):  # noqa: F811
    results = resume_several_hosts_without_notes(site, reserve_ports, FRAMES, options)
    assert [site.rows(f"frame-{n}") for n in range(1, 7)] == [[row] for row in ROWS[2:8]]
    assert any(one.status == 1 and "no note of what it holds" in one.stderr for one in results)


def test_a_file_that_is_moved_away_needs_no_notes(site):
    site.cut_power(TABLE)
    shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    (site.out / "table").unlink()
    site.finish()
    assert site.rows() == ROWS


def test_what_is_made_anew_without_notes_is_missed_only_once(site):
    site.cut_power('    if n is None: Path("settings").write_text("of all ranks")')
    shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    for path in site.out / "settings", site.path / "go", *site.path.glob("at-*"):
        path.unlink()
    site.cut_power()
    site.finish()
    assert (site.out / "settings").read_text() == "of all ranks"


@pytest.mark.xfail(
    strict=True, reason="resume-fails-for-good-on-a-folder-that-was-renamed-after-the-save"
)
def test_a_folder_that_was_filled_and_renamed_after_the_save(site):
    site.cut_power(
        """
    if (n, rank) == (4, 0):
        os.makedirs("parts", exist_ok=True)
    if n == 5:
        Path(f"parts/{rank}").write_text("a part")
    if (n, rank) == (6, 0):
        os.rename("parts", "done")
"""
    )
    site.finish()
    assert sorted(path.name for path in site.out.rglob("*")) == [*"012345", "done"]


def test_no_draft_is_taken_for_a_removed_restart_file(site):
    site.cut_power(
        """
    if rank == 0 and n in (2, 4, 6):
        assert not (n == 4 and os.path.exists("../go") and os.path.exists("restart-2"))
        Path("new").write_text(str(n))
        os.rename("new", f"restart-{n}")
        Path(f"restart-{n - 4}").unlink(missing_ok=True)
"""
    )
    (site.out / "new").write_text("4")  # as a rank that starts late finds it
    site.finish()
    kept = {path.name: path.read_text() for path in site.out.iterdir()}
    assert kept == {"restart-4": "4", "restart-6": "6"}


def test_a_temporary_file_of_the_way_back_needs_no_note(site):
    site.cut_power(
        """
    if n is None:
        import ctypes
        name = ctypes.create_string_buffer(b"scratch-XXXXXX")
        with open(ctypes.CDLL(None).mkstemp(name), "w") as file:
            file.write("for a moment")
        open(name.value, "w").close()
        os.unlink(name.value)
"""
    )
    site.finish()
    assert not [*site.out.iterdir()]


ROTATING = """
    if rank == 0 and n is not None:
        with open("log", "a") as file:
            print(n, file=file)
        if n in {}:
            {}
"""


@pytest.mark.parametrize("days", [(1, 5), (1, 4, 5, 8), (5,), (3, 6), (6,)], ids=str)
def test_a_rotated_log_keeps_its_saved_rows(site, days):
    site.cut_power(ROTATING.format(days, 'os.rename("log", f"log.{n}")'))
    site.finish()
    ends = {**{f"log.{day}": day + 1 for day in days}, "log": 10}
    expected = {name: ROWS[1:][a:b] for a, (name, b) in zip([0, *ends.values()], ends.items())}
    assert {path.name: site.rows(path.name) for path in site.out.iterdir()} == expected


def test_a_log_may_be_rotated_to_one_name(site):
    site.cut_power(ROTATING.format((1, 5), 'os.rename("log", "log.old")'))
    site.finish()
    assert site.rows("log.old") == ["2", "3", "4", "5"]


def test_an_array_is_appended_once(site):
    site.cut_power(
        """
    import numpy, sys
    if (n, rank) == (None, 0):
        sys._table = open("table", "ab")
    elif rank == 0:
        numpy.uint8([n]).tofile(sys._table)
"""
    )
    site.finish()
    assert (site.out / "table").read_bytes() == bytes(range(10))


def test_an_old_log_may_be_renamed_before_the_loops(site):
    site.cut_power(
        """
    import sys
    if (n, rank) == (None, 0):
        if os.path.exists("table"):
            os.rename("table", "table.old")
        sys._table = open("table", "w", 1)
    if rank == 0:
        print(n, file=sys._table)
"""
    )
    site.finish()
    assert site.rows() == ROWS
