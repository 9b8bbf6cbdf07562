"""A log of several ranks that is held open or rotated fails a calm run, with remedies that work."""

import random

import pytest

from faults.test_held_by_libraries import calmly  # noqa: F401
from faults.test_shared_files import folder  # noqa: F401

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


@pytest.mark.xfail(strict=True, reason="an append counts only once its file is closed")
def test_a_row_is_there_once_after_a_crash_between_its_write_and_its_close(folder):  # noqa: F811
    body = f"""
        for step in job.supersteps(4):
            with open("log", "a", 1) as _log:
                _log.write({ROW})
                (step.number, job.rank) == (2, 3) and gate("close")
    """
    folder.start(body)
    folder.await_gate("close", ranks=1)
    folder.crash(rank=3)
    folder.open("close")
    rows = folder.finish()["log"].split()
    assert sorted(rows) == [f"{step}-{rank}" for step in range(4) for rank in range(6)]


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
