"""A log of several ranks ends with a calm run's rows, or is refused with remedies that work."""

import os
import random
import shutil

import pytest

from faults.test_held_by_libraries import calmly  # noqa: F401
from faults.test_resumed_files import site  # noqa: F401
from faults.test_shared_files import folder  # noqa: F401
from local_cluster import wait_until

ROW = 'f"{step.number}-{job.rank}\\n"'
HELD = f"""
    _log = open(%s, "a", 1)
    for step in job.supersteps(8):
        _log.write({ROW})
        step.number == 7 and gate("go")
"""
CLOSED = f"""
    for step in job.supersteps(8):
        write(%s, {ROW}, "a")
        step.number == 7 and gate("go")
"""
ROTATED = f"""
    for step in job.supersteps(8):
        if step.number % 3 < 2:
            write("log", {ROW}, "a")
        elif job.rank == 3:
            os.rename("log", f"log.{{step.number}}")
        step.number == 7 and gate("go")
"""


@pytest.mark.parametrize(
    "body, flaw",
    [(HELD % '"log"', "holds it open"), (ROTATED, "begun anew")],
    ids=["held", "rotated"],
)
def test_it_is_refused_unless_it_is_unprotected(folder, body, flaw):  # noqa: F811
    result = folder.start(body).finish()
    assert (
        result.status == 1 and flaw in result.stderr and "at the gate" not in result.stderr
    ), result
    job = folder.start(body, save_every=5, more="--start-over --unprotected log")
    folder.await_gate("go")
    folder.crash()
    folder.open("go")
    assert job.finish().status == 0, job.stderr


@pytest.mark.parametrize(
    "body",
    [
        HELD % 'f"log-{job.rank}"',
        CLOSED % '"log"',
        CLOSED % 'f"part-{step.number // 3}"',
    ],
    ids=["own", "closed", "new names"],
)
def test_each_remedy_has_each_row_once_after_a_crash(folder, body):  # noqa: F811
    job = folder.start(body, save_every=5)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 5)
    folder.crash()
    folder.open("go")
    rows = "".join(folder.finish().values()).split()
    assert sorted(rows) == [f"{step}-{rank}" for step in range(8) for rank in range(6)]


# Each adds a row in its own way, and calls `then` before it closes the log.
WAYS = """
    import ctypes

    def descriptor(row, then=str):
        with open("log", "a", 1) as log:
            log.write(row)
            then()

    def stream(row, then=None):
        c = ctypes.CDLL(None)
        c.fopen.restype = ctypes.c_void_p
        log = ctypes.c_void_p(c.fopen(b"log", b"a"))
        c.fputs(row.encode(), log)
        then and (c.fflush(log), then())
        c.fclose(log)

    def command(row, then=str):
        subprocess.run(f"exec printf '{row}' >>log", shell=True, check=True)
        then()

    def seek(row, then=str):
        with open(os.open("log", os.O_WRONLY | os.O_CREAT), "w", 1) as log:
            log.seek(0, os.SEEK_END)
            log.write(row)
            then()
"""


def rows_of(steps):
    return [f"{step}-{rank}" for step in range(steps) for rank in range(6)]


@pytest.mark.parametrize(
    "way, saved", [("descriptor", 0), ("descriptor", 3), ("stream", 3), ("command", 3)]
)
def test_a_row_is_there_once_after_a_crash_between_its_write_and_its_close(
    folder, way, saved  # noqa: F811
):
    body = f"""
    for step in job.supersteps(6):
        {way}("same\\n", lambda: (step.number, job.rank) == (4, 3) and gate("close"))
        {way}({ROW})
    """
    job = folder.start(WAYS + body, save_every=saved or 1000)
    folder.await_gate("close", ranks=1)
    job.wait_for(lambda now: now["saved"] == saved)
    folder.crash(rank=3, awaits_rollback=False)
    folder.open("close")
    assert sorted(folder.finish()["log"].split()) == rows_of(6) + ["same"] * 36


def test_so_is_a_row_that_was_added_by_a_seek(folder):  # noqa: F811
    body = """
    for step in job.supersteps(6):
        if job.rank == step.number % 2 * 3:
            seek(f"{step.number}\\n", lambda: step.number == 3 and gate("close"))
    """
    folder.start(WAYS + body, save_every=2)
    folder.await_gate("close", ranks=1)
    folder.crash(rank=3, awaits_rollback=False)
    folder.open("close")
    assert folder.finish()["log"].split() == [*"012345"]


@pytest.mark.parametrize("way", ["descriptor", "stream"])
def test_a_crash_before_the_write_takes_no_other_pod_back(folder, way):  # noqa: F811
    body = f"""
    for step in job.supersteps(4):
        if job.rank == 3:
            with open("log", "a") as _log:
                _log.write({ROW})
                step.number == 2 and (Path("../opened").touch(), gate("close"))
        else:
            step.number == 2 and gate("opened")
            {way}({ROW})
            step.number == 2 and gate("close")
    """
    folder.start(WAYS + body)
    folder.await_gate("close")
    folder.crash(rank=3)
    folder.await_gate("close", ranks=9)
    folder.open("close")
    assert sorted(folder.finish()["log"].split()) == rows_of(4)
    assert not folder.causes_of_going_back()


def go_back_by_an_edit(folder, body, at_gate=6, meanwhile=str):  # noqa: F811
    """The rows since the job save rest on an edit, which is then undone."""
    terrain = folder.path / "terrain"
    terrain.write_bytes(b"r" * (5 << 20))
    opening = """
    job.input("../terrain")
    _terrain = os.open("../terrain", os.O_RDONLY)

    def level():
        return "w" if os.path.exists("../edited") else os.pread(_terrain, 1, 0).decode()
    """
    job = folder.start(WAYS + opening + body, save_every=3)
    folder.await_gate("edited", ranks=at_gate)
    job.wait_for(lambda now: now["saved"] == 3)
    folder.open("edited")
    folder.await_gate("go", ranks=at_gate)
    meanwhile()
    (folder.path / "edited").rename(folder.path / "undone")
    terrain.touch()
    wait_until(folder.causes_of_going_back, "all pods to go back")
    wait_until(lambda: sum(one["kind"] == "plan" for one in job.events()) > 1, "the next run")
    folder.open("go")
    return folder.finish()


AWAITS_EDIT = 'step.number == 4 and not os.path.exists("../undone") and gate("edited")'


@pytest.mark.parametrize("way", ["descriptor", "stream", "command"])
def test_going_back_leaves_a_calm_runs_rows_and_those_of_others(folder, way):  # noqa: F811
    body = f"""
    for step in job.supersteps(6):
        {AWAITS_EDIT}
        {way}(level() + {ROW})
        level() == "w" and write("alarms", "too high", "a")
        step.number == 5 and gate("go")
    """
    log = folder.path / "out/log"
    log.write_text("before\n")

    def add_a_row():
        with log.open("a") as file:
            file.write("foreign\n")

    files = go_back_by_an_edit(folder, body, meanwhile=add_a_row)
    rows, displaced = files["log"].split(), files[".polder-displaced-log"].split()
    assert sorted({*rows} - {"foreign"}) == ["before", *(f"r{row}" for row in rows_of(6))]
    assert len(rows) == len({*rows}) and "w5-0" in displaced and files["alarms"] == ""
    # Nothing tells it from a row whose records were lost.
    assert "foreign" in displaced and "foreign" not in rows


def test_going_back_keeps_a_saved_row_that_came_after_later_ones(folder):  # noqa: F811
    body = f"""
    for step in job.supersteps(6):
        {AWAITS_EDIT}
        step.arrive()
        while (step.number, job.rank) == (2, 3) and "3-0" not in Path("log").read_text():
            time.sleep(0.01)
        descriptor(level() + {ROW})
        step.wait()
        step.number == 5 and gate("go")
    """
    rows = go_back_by_an_edit(folder, body)["log"].split()
    assert sorted(rows) == [f"r{row}" for row in rows_of(6)]


def lose_records(folder, job, since, until, ranks=6):  # noqa: F811
    """Nothing can be written among the notes from the first gate to the second."""
    folder.await_gate(since, ranks)
    [notes] = job.directory.glob(".polder-changes-*")
    away = notes.rename(notes.with_name("away"))
    notes.touch()
    folder.open(since)
    until()
    notes.unlink()
    away.rename(notes)


GATED = f"""
    for step in job.supersteps(8):
        step.number in %s and gate(f"go{{step.number}}")
        write("log", {ROW}, "a")
"""


@pytest.mark.parametrize("since, until", [(5, 7), (1, 3)], ids=["after the save", "before it"])
def test_rows_that_could_not_be_recorded_are_there_once(folder, since, until):  # noqa: F811
    job = folder.start(GATED % {since, until, 7}, save_every=4)
    since < 4 or job.wait_for(lambda now: now["saved"] == 4)
    lose_records(folder, job, f"go{since}", lambda: folder.await_gate(f"go{until}"))
    job.wait_for(lambda now: any("cannot write" in hint for hint in now["hints"]))
    folder.open("go3")
    folder.await_gate("go7")
    job.wait_for(lambda now: now["saved"] == 4)
    folder.crash(awaits_rollback=False)
    wait_until(lambda: sum(one["kind"] == "plan" for one in job.events()) > 1, "the next run")
    folder.open("go7")
    assert sorted(folder.finish()["log"].split()) == rows_of(8)


def test_no_save_holds_rows_that_cannot_be_recorded(folder):  # noqa: F811
    job = folder.start(GATED % {5}, save_every=2)
    job.wait_for(lambda now: now["saved"] == 4)
    lose_records(folder, job, "go5", job.finish)
    assert job.finish().status == 1 and "cannot be recorded" in job.stderr
    folder.start(GATED % {5}, save_every=2)
    assert sorted(folder.finish()["log"].split()) == rows_of(8)


APPENDS = """
    if n is not None and n >= %d:
        with open("log", "a") as file:
            print(f"{n}-{rank}", file=file)
"""


@pytest.mark.parametrize(
    "lost, options",
    [("book", "--accept-changed-program"), ("notes", ""), ("book and notes", ""), ("none", "")],
)
def test_rows_that_outlive_their_records_are_there_once(folder, lost, options):  # noqa: F811
    job = folder.start(GATED % {5, 7}, save_every=4)
    folder.await_gate("go5")
    job.wait_for(lambda now: now["saved"] == 4)
    [notes] = job.directory.glob(".polder-changes-*")
    files = [*notes.glob("*/*.book")] * ("book" in lost)
    files += [path for path in notes.iterdir() if path.is_file() and "notes" in lost]
    sizes = {path: path.stat().st_size for path in files}
    folder.open("go5")
    folder.await_gate("go7")
    job.kill()
    for path, size in sizes.items():
        os.truncate(path, size)
    folder.open("go7")
    folder.start(GATED % {5, 7}, save_every=4, more=options)
    files = folder.finish()
    assert sorted(files["log"].split()) == rows_of(8)
    displaced = sorted(files.get(".polder-displaced-log", "").split())
    assert displaced == ([] if lost == "none" else rows_of(7)[24:])


@pytest.mark.parametrize("first, remedy", [(0, "put back"), (5, "put back"), (5, "move away")])
def test_a_log_whose_notes_were_deleted_is_refused_and_kept(site, first, remedy):  # noqa: F811
    site.cut_power(APPENDS % first)
    [notes] = site.path.glob("job/.polder-changes-*")
    aside = notes.rename(site.path / "aside")
    before = site.rows("log")
    for _ in range(2):  # a refused resume leaves nothing that would let the next one pass
        result = site.start("").finish()
        assert result.status == 1 and "no record of which rows" in result.stderr, result
        assert site.rows("log") == before
    if remedy == "put back":
        shutil.copytree(aside, notes, dirs_exist_ok=True)
    else:
        (site.out / "log").rename(site.path / "log")
    site.finish()
    assert sorted(site.rows("log")) == rows_of(10)[6 * first :]


def test_a_log_that_is_named_by_a_process_id_keeps_its_last_rows(folder):  # noqa: F811
    body = """
        _log = job.rank == 3 and open(f"log-{os.getpid()}", "w", 1)
        for step in job.supersteps(8):
            _log and print(step.number, "of", os.getpid(), file=_log)
            step.number == 7 and gate("go")
    """
    job = folder.start(body, save_every=5)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 5)
    [written] = [log.read_text() for log in folder.path.glob("out/log-*")]
    folder.crash(rank=3)
    folder.open("go")
    rows = "".join(filter(None, folder.finish().values())).splitlines()
    assert {*written.splitlines()} <= {*rows}  # in the log or in a copy beside it


TURNS = """
    import os
    _held = []
    for step in job.supersteps(len(turns := %r)):
        rank, deed = turns[step.number]
        if rank == job.rank and deed == "rename":
            os.rename("log", f"log.{step.number}")
        elif rank == job.rank:
            _held.append(open("log", "a"))
            deed == "hold" or _held.pop().close()
"""


def is_refused(turns):
    """By the manual: only a hand-over before a rank's first change leaves a held log its own."""
    ranks = [rank for rank, _ in turns]
    if any(deed == "hold" and {*ranks[ranks.index(rank) :]} != {rank} for rank, deed in turns):
        return True
    deeds = [deed for _, deed in turns]
    return "rename" in deeds[:-1] and len({*ranks}) > 1


@pytest.mark.parametrize("seed", range(12))
def test_drawn_turns_are_refused_as_the_manual_says(calmly, seed):  # noqa: F811
    draw = random.Random(seed)
    other = draw.choice(["hold", "rename"])
    deeds = ["append"] * 3
    deeds[draw.randrange(other == "rename", 3)] = other
    turns = [(draw.choice([0, 0, 1]), deed) for deed in deeds]
    result = calmly(TURNS % turns, shape=2)
    assert result.status == is_refused(turns), (turns, result)
    assert ("several ranks write" in result.stderr) == is_refused(turns)


def test_a_log_that_is_extended_by_a_seek_counts_too(calmly):  # noqa: F811
    body = """
        import os
        for step in job.supersteps(4):
            if (step.number, job.rank) == (2, 0):
                os.rename("log", "log.1")
            elif job.rank == step.number % 2:
                with open(os.open("log", os.O_WRONLY | os.O_CREAT), "w") as _log:
                    _log.seek(0, os.SEEK_END)
                    _log.write("a row")
    """
    result = calmly(body, shape=2)
    assert result.status == 1 and "begun anew" in result.stderr, result
