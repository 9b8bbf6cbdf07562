"""Workers of several pods change one file in a folder that they share.

Rank 3 is in the pod that crashes, and rank 0 in the one that goes on.
"""

import signal
import textwrap

import pytest

from faults.injuries import signal_all
from local_cluster import has_exited, wait_until
from scripted import PYTHON_ENV, script

PRELUDE = """
import os, shutil, subprocess, sys, time
from pathlib import Path

def write(name, text, mode="w", at=None):
    with open(name, mode) as file:
        if at is not None:
            file.seek(at)
        file.write(text)

def gate(name):
    os.write(2, f"at the gate {name}: rank {job.rank}\\n".encode())
    while not os.path.exists(f"../{name}"):
        time.sleep(0.01)

os.chdir("out")
"""


class Folder:
    def __init__(self, start_job, path):
        self.start_job = start_job
        self.path = path
        (path / "out").mkdir()

    def start(self, body, save_every=1000, more=""):
        options = f"--save-every job={save_every} --save-every pod=1000 {more}"
        command = script(self.path, PRELUDE + textwrap.dedent(body))
        self.job = self.start_job(
            f"--shape 2x3 --local 6 --spares 1 --dead-after 20 {options}",
            *command,
            env=PYTHON_ENV,
            directory=self.path / "job",
        )
        return self.job

    def await_gate(self, name, ranks=6):
        def have_come():
            has_ended = self.job.launcher.poll() is not None
            count = self.job.stderr.count(f"at the gate {name}:")
            assert count >= ranks or not has_ended, self.job.stderr
            return count >= ranks

        wait_until(have_come, name)

    def open(self, gate):
        (self.path / gate).touch()

    def crash(self, rank=None, awaits_rollback=True):
        status = self.job.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
        before = status["pods"][1]["rollbacks"]
        machines = [one for one in status["machines"] if one["pod"] == 1]
        if rank is not None:
            machines = [one for one in machines if one["workers"][0]["rank"] == rank]
        self.job.signal_machine(machines[0])
        if awaits_rollback:
            self.job.wait_for(lambda now: now["pods"][1]["rollbacks"] > before)

    def causes_of_going_back(self):
        return [event["text"] for event in self.job.events() if event["kind"] == "go_back"]

    def finish(self):
        """Returns all files' texts, and None for each folder."""
        assert self.job.finish().status == 0, self.job.stderr
        assert not [*self.path.rglob(".polder-changes-*")]
        out = self.path / "out"
        return {
            str(path.relative_to(out)): None if path.is_dir() else path.read_text()
            for path in out.rglob("*")
        }


@pytest.fixture
def folder(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Folder(start_job, tmp_path)


EACH_KIND = """
    for step in job.supersteps(4):
        turn = (step.number, job.rank)
        if turn == (0, 3):
            for name in "overwritten", "extended", "edited", "removed", "renamed", "read", "blind":
                write(name, "first")
            assert Path("overwritten").read_text() == "first"
            assert os.path.getsize("removed") == 5
            write("log", "a", "a")
            write("swapped.tmp", "first")
            os.chmod("swapped.tmp", 0o644)
            os.replace("swapped.tmp", "swapped")
            assert Path("swapped").read_text() == "first" and not os.path.exists("swapped.tmp")
            Path("made-later").unlink(missing_ok=True)
            assert not os.path.exists("made-later")
            for old in Path().glob("frame-*"):
                old.unlink()
            subprocess.run("echo first >by-child; grep -q first by-child", shell=True, check=True)
            os.mkdir("staged")
            write("staged/part", "first")
            shutil.rmtree("emptied", ignore_errors=True)
            os.mkdir("emptied")
            write("emptied/own", "first")
            held = open("held", "w")
        if turn == (1, 3):
            assert Path("read").read_text() == "first"
            held.write("first")
            held.close()
        if turn == (1, 4):
            write("edited", "T", "r+", at=4)
        if turn == (1, 0):
            for name in "overwritten", "made-later", "frame-1", "by-child", "emptied/new", "blind":
                write(name, "later")
            write("extended", ", later", "a")
            write("edited", "F", "r+")
            os.remove("removed")
            os.rename("renamed", "new-name")
            write("log", "b", "a")
            write("swapped.tmp", "later")
            os.replace("swapped.tmp", "swapped")
            os.rename("staged", "published")
        if turn == (2, 3):
            write("log", "c", "a")
            assert Path("overwritten").read_text() == "later"
        if turn == (2, 0):
            write("read", "later")
            write("held", "later")
        if step.number == 3:
            write(f"../arrived-{os.getpid()}", "")
            gate("go")
        if turn == (3, 3):
            write("log", "d", "a")
"""


def test_each_later_change_stands_through_two_replays(folder):
    folder.start(EACH_KIND)
    for arrivals in 6, 9:
        wait_until(
            lambda: len([*folder.path.glob("arrived-*")]) == arrivals
            or folder.job.launcher.poll() is not None,
            "the last superstep",
        )
        folder.crash()
    folder.open("go")
    later = "overwritten swapped made-later frame-1 by-child emptied/new read held blind".split()
    assert folder.finish() == {
        **dict.fromkeys(later, "later"),
        **dict.fromkeys(["new-name", "published/part", "emptied/own"], "first"),
        **dict.fromkeys(["published", "emptied"]),
        "extended": "first, later",
        "edited": "FirsT",
        "log": "abcd",
    }


@pytest.mark.parametrize("restart", ["crash", "resume"])
def test_the_way_back_to_a_save_empties_no_file_that_others_have_filled(folder, restart):
    body = """
        if job.rank == 3:
            table = open("table", "w+b", buffering=0)
            table.write(b"......")
            cells = np.memmap("table", mode="r+")
        for step in job.supersteps(5):
            if step.number == 1 and job.rank in (0, 4):
                write("table", str(job.rank), "r+", at=job.rank)
            if step.number == 4:
                gate("go")
                if job.rank == 3:
                    os.pwrite(table.fileno(), b"3", 3)
                    cells[5] = ord("5")
    """
    job = folder.start(body, save_every=2)
    folder.await_gate("go")
    job.wait_for(lambda now: (now["saved"] or 0) >= 2)
    if restart == "crash":
        folder.crash()
    else:
        job.kill()
        folder.start(body, save_every=2)
    folder.open("go")
    assert folder.finish() == {"table": "0..345"}


def test_a_part_that_was_never_written_is_written_behind_a_pod_that_ran_ahead(folder):
    (folder.path / "out/table").write_text("..")
    body = """
        job.array("row", (6,), np.int8, halo=1, access=polder.Access.CLOSED)
        for step in job.supersteps(3):
            if (step.number, job.rank) == (1, 5):
                write("table", "", "r+")
                gate("go")
                write("table", "5", "r+", at=1)
            if (step.number, job.rank) == (2, 0):
                write("table", "0", "r+")
                gate("go")
    """
    folder.start(body)
    folder.await_gate("go", ranks=2)
    folder.crash()
    folder.open("go")
    assert folder.finish() == {"table": "05"}


def test_a_replay_that_needs_a_version_that_is_gone_takes_all_pods_back(folder):
    body = """
        for step in job.supersteps(5):
            if (step.number, job.rank) in [(0, 3), (1, 0), (3, 0)]:
                write("table", f"superstep {step.number}")
            if (step.number, job.rank) == (2, 3):
                write("copy", Path("table").read_text())
            if step.number == 4:
                gate("go")
    """
    folder.start(body)
    folder.await_gate("go")
    folder.crash(awaits_rollback=False)
    folder.await_gate("go", ranks=12)
    folder.open("go")
    assert folder.finish() == {"table": "superstep 3", "copy": "superstep 1"}
    [cause] = folder.causes_of_going_back()
    assert f"a replay needs {folder.path}/out/table as it was" in cause
    assert "gives up promise 4 for promise 5" in cause


def change_in_the_middle_of_a_repeat(folder, has_versions):
    """Only a file with several versions is itself written again."""
    body = f"""
        for step in job.supersteps(6):
            if (step.number, job.rank) == (4, 3):
                if {has_versions}:
                    write("table", "a guess")
                with open("table", "w") as table:
                    table.write("first")
                    if os.path.exists("../crashed"):
                        gate("close")
            if step.number == 5:
                gate("go")
                if job.rank == 0:
                    write("table", "later")
                    Path("../close").touch()
    """
    job = folder.start(body, save_every=3)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 3)
    folder.open("crashed")
    folder.crash()
    folder.await_gate("close", ranks=1)
    folder.open("go")


@pytest.mark.parametrize("has_versions", [False, True])
def test_a_first_change_in_the_middle_of_a_repeat_stands(folder, has_versions):
    change_in_the_middle_of_a_repeat(folder, has_versions)
    assert folder.finish() == {"table": "later"}
    assert len(folder.causes_of_going_back()) == has_versions


def test_a_rename_of_a_version_that_a_replay_has_put_back_takes_all_pods_back(folder):
    body = """
        for step in job.supersteps(6):
            if step.number in (3, 4) and job.rank == 3:
                if step.number == 4 and os.path.exists("../crashed"):
                    gate("midway")
                write("new", f"superstep {step.number}")
                os.rename("new", "latest")
            if step.number == 5:
                gate("go")
                if job.rank == 0:
                    os.rename("latest", "warning")
                    Path("../midway").touch()
    """
    job = folder.start(body, save_every=3)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 3)
    folder.open("crashed")
    folder.crash()
    folder.await_gate("midway", ranks=1)
    folder.open("go")
    assert folder.finish() == {"warning": "superstep 4"}
    [cause] = folder.causes_of_going_back()
    assert f"{folder.path}/out/latest" in cause


def test_a_draft_that_a_crash_has_left_is_written_and_renamed_on_the_way_back(
    start_job, tmp_path, folder
):
    body = """
        for epoch in job.supersteps(4):
            if job.rank == 0:
                with open("draft", "w") as _draft:
                    _draft.write(str(epoch.number))
                    if epoch.number == 3:
                        gate("go")
                os.rename("draft", "published")
            for step in epoch.pod.supersteps(4):
                pass
    """
    command = script(tmp_path, PRELUDE + textwrap.dedent(body))
    words = (
        "--shape 2x3 --local 6 --dead-after 20 --save-every job=1000 --save-every pod=7",
        *command,
    )
    folder.job = start_job(*words, env=PYTHON_ENV, directory=tmp_path / "job")
    folder.await_gate("go", ranks=1)
    folder.job.wait_for(
        lambda now: now["pods"][0]["protected"] and (now["pods"][0]["saved"] or 0) >= 7
    )
    folder.job.crash_in_pod(0)
    folder.await_gate("go", ranks=2)
    folder.open("go")
    assert folder.finish() == {"published": "3"}


def test_a_machine_that_wakes_after_its_eviction_overwrites_no_file(start_job, tmp_path, folder):
    body = """
        for step in job.supersteps(4):
            _is_old = (step.number, job.rank) == (1, 2) and not os.path.exists("../paused")
            if _is_old:
                gate("woken")
            if job.rank == 2:
                write("level", str(step.number))
            if _is_old:
                Path("../written").touch()
            if step.number == 3:
                gate("go")
    """
    command = script(tmp_path, PRELUDE + textwrap.dedent(body))
    words = "--shape 3 --local 3 --spares 1 --dead-after 4 --save-every job=1000", *command
    job = folder.job = start_job(*words, env=PYTHON_ENV, directory=tmp_path / "job")
    folder.await_gate("woken", ranks=1)
    machines = job.wait_for(lambda now: now["pods"][0]["protected"])["machines"]
    [victim] = [one for one in machines if [worker["rank"] for worker in one["workers"]] == [2]]
    folder.open("paused")
    job.signal_machine(victim, signal.SIGSTOP)
    folder.await_gate("go", ranks=3)
    others = [one for one in machines if one is not victim]
    signal_all(others, signal.SIGSTOP)  # so that nobody tells it
    folder.open("woken")
    job.signal_machine(victim, signal.SIGCONT)
    worker = victim["workers"][0]["pid"]
    wait_until(lambda: (tmp_path / "written").exists() or has_exited(worker), "its write")
    signal_all(others, signal.SIGCONT)
    folder.open("go")
    assert folder.finish() == {"level": "3"}


def test_a_superstep_that_runs_again_brings_back_no_file(folder):
    body = """
        def until_the_river_rises():
            for step in job.supersteps(9):
                if job.rank == 3:
                    write("alert", "leave the town")
                    write("map.part", "a map")
                return True
            return False

        until_the_river_rises()
        for step in job.supersteps(4):
            if (step.number, job.rank) == (1, 3):
                os.remove("alert")
                os.rename("map.part", "map")
            if step.number == 3:
                gate("go")
    """
    job = folder.start(body, save_every=4)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 4)
    folder.crash()
    folder.open("go")
    assert folder.finish() == {"map": "a map"}


def test_a_replay_copies_no_file_that_it_only_writes(folder):
    (folder.path / "out/table").write_text("." * 2**20)
    body = """
        for step in job.supersteps(3):
            if (step.number, job.rank) in [(0, 3), (1, 0)]:
                _table = os.open("table", os.O_WRONLY)
                os.pwrite(_table, b"%d" % step.number, 0)
                _dots = Path(f"/proc/self/fd/{_table}").read_text().count(".")
                os.write(2, b"holds %d\\n" % _dots)
                os.close(_table)
            if step.number == 2:
                gate("go")
    """
    job = folder.start(body)
    folder.await_gate("go")
    folder.crash()
    folder.open("go")
    assert folder.finish() == {"table": "1".ljust(2**20, ".")}
    assert "holds 0" in job.stderr


def test_the_later_write_stands_behind_a_closed_boundary(folder):
    body = """
        job.array("row", (6,), np.int8, halo=1, access=polder.Access.CLOSED)
        for step in job.supersteps(3):
            if (step.number, job.rank) == (1, 5):
                gate("go")
                write("latest", "superstep 1")
            if (step.number, job.rank) == (2, 0):
                write("latest", "superstep 2")
                Path("../go").touch()
    """
    folder.start(body)
    assert folder.finish() == {"latest": "superstep 2"}


def test_a_child_that_is_not_heard_takes_the_survivors_back(folder):
    body = """
        grid = polder.Stencil(job, "grid", (60, 60), 1)
        for step in job.supersteps(3):
            if (step.number, job.rank) in [(0, 3), (1, 4)]:
                subprocess.run(["/bin/sh", "-c", f"echo {step.number} >latest"], env={})
            if step.number == 2:
                gate("go")
    """
    folder.start(body)
    folder.await_gate("go")
    folder.crash(rank=3)
    folder.open("go")
    assert folder.finish() == {"latest": "1\n"}


STREAM = (
    "import ctypes; c = ctypes.CDLL(None); c.fopen.restype = ctypes.c_void_p; "
    't = ctypes.c_void_p(c.fopen(b"table", b"r+"))'
)
MAPPED = 'np.memmap("table", mode="r+")'
HELD = 'table = os.open("table", os.O_WRONLY)'
PWRITE = "os.pwrite(table, b'%d' % step.number, 0)"


@pytest.mark.parametrize(
    "opening, edit, size",
    [
        ('table = os.open("table", os.O_WRONLY)', "os.pwrite(table, b'%d' % step.number, 0)", 1),
        ("", 'write("table", str(step.number), "r+")', 65 << 20),
        (
            'table = os.open("table", os.O_WRONLY)',
            'write("table", "1") if step.number else os.write(table, b"00")',
            1,
        ),
        (f"t = {MAPPED}", "t[0] = 48 + step.number", 1),
        (STREAM, "c.rewind(t); c.fputc(48 + step.number, t); c.fflush(t)", 1),
        ("", f"{MAPPED}[0] = 48 + step.number", 65 << 20),
        (HELD, f"{PWRITE} if step.number else {MAPPED}.fill(48)", 1),
        (f"{HELD}; t = job.rank == 0 and {MAPPED}", f"t.fill(49) if step.number else {PWRITE}", 1),
        (
            f"t = job.rank == 3 and {MAPPED}",
            'write("table", "1", "r+") if step.number else t.fill(48)',
            1,
        ),
    ],
    ids=["open", "large", "replaced", "mapped", "stream"]
    + ["large-mapped", "held-later", "mapped-later", "opened-later"],
)
def test_the_later_edit_in_place_stands(folder, request, opening, edit, size):
    with (folder.path / "out/table").open("w") as table:
        table.truncate(size)
    body = f"""
        {opening}
        for step in job.supersteps(3):
            if (step.number, job.rank) in [(0, 3), (1, 0)]:
                {edit}
            if step.number == 2:
                gate("go")
    """
    folder.start(body)
    folder.await_gate("go")
    folder.crash(awaits_rollback=False)
    folder.open("go")
    assert folder.finish()["table"].rstrip("\0") == "1"
    if request.node.callspec.id in ("open", "large", "replaced"):
        assert not folder.causes_of_going_back()


def test_an_append_to_a_log_that_was_emptied_is_not_repeated(folder):
    body = """
        for step in job.supersteps(3):
            if (step.number, job.rank) in [(0, 4), (1, 0), (2, 3)]:
                write("log", str(step.number), "a" if step.number else "w")
            if step.number == 2:
                gate("go")
    """
    folder.start(body)
    folder.await_gate("go")
    folder.crash()
    folder.open("go")
    assert folder.finish() == {"log": "012"}
