"""Whatever becomes of the notes, no row comes twice or is taken from a log in silence."""

import os
import shutil

import pytest

from faults.injuries import HALTED
from faults.test_shared_files import folder  # noqa: F401
from faults.test_shared_logs import ROW, WAYS, lose_records
from faults.test_unnoted_rows import hold_syncs, lose_unsynced_notes  # noqa: F401


def log_of(folder):  # noqa: F811
    log = folder.path / "out/log"
    return log.read_text().split() if log.exists() else []


def notes_of(folder):  # noqa: F811
    [notes] = folder.job.directory.glob(".polder-changes-*")
    return notes


def require_refusal_without_notes(folder, body, calm, **options):  # noqa: F811
    """And a calm run's rows once they are back."""
    notes = notes_of(folder)
    aside = notes.rename(folder.path / "aside")
    before = log_of(folder)
    folder.open("go")
    result = folder.start(body, **options).finish()
    assert log_of(folder) == before
    assert result.status == 1 and "put it back" in result.stderr, result
    shutil.copytree(aside, notes, dirs_exist_ok=True)
    folder.start(body, **options)
    assert sorted(folder.finish()["log"].split()) == calm


@pytest.mark.parametrize("ranks", [{3}, {0, 3}], ids=["one rank", "two"])
def test_notes_that_are_deleted_before_the_first_save(folder, ranks):  # noqa: F811
    body = f"""
    for step in job.supersteps(6):
        step.number == 3 and gate("go")
        job.rank in {ranks} and descriptor({ROW})
    """
    folder.start(WAYS + body)
    folder.await_gate("go")
    folder.job.kill()
    calm = [f"{step}-{rank}" for step in range(6) for rank in sorted(ranks)]
    require_refusal_without_notes(folder, WAYS + body, calm)


def test_notes_that_are_deleted_after_a_rank_has_taken_the_log_for_its_own(folder):  # noqa: F811
    body = f"""
    for step in job.supersteps(6):
        step.number == 5 and gate("go")
        job.rank == 0 and descriptor({ROW})
        step.arrive()
        if (step.number, job.rank) == (3, 3):
            while "4-0" not in Path("log").read_text():
                time.sleep(0.01)
            descriptor({ROW})
        step.wait()
    """
    job = folder.start(WAYS + body, save_every=4)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 4)
    job.kill()
    calm = sorted(["3-3", *(f"{step}-0" for step in range(6))])
    require_refusal_without_notes(folder, WAYS + body, calm, save_every=4)


@pytest.mark.parametrize(
    "way, ranks", [("seek", {3}), ("seek", {0, 3}), ("seek_stream", {3})], ids=str
)
def test_a_power_cut_before_any_save_lists_a_log_that_grows_by_seeks(
    folder, lose_unsynced_notes, way, ranks  # noqa: F811
):
    (folder.path / "out/log").write_text("before\n")
    body = f"""
    def seek_stream(row):
        c = ctypes.CDLL(None)
        c.fopen.restype = ctypes.c_void_p
        log = ctypes.c_void_p(c.fopen(b"log", b"r+"))
        c.fseek(log, 0, os.SEEK_END)
        c.fputs(row.encode(), log)
        c.fclose(log)

    for step in job.supersteps(8):
        step.number == 6 and gate("go")
        step.number % 2 * 3 in {ranks} & {{job.rank}} and {way}({ROW})
    """
    folder.start(WAYS + body)
    folder.await_gate("go")
    folder.job.kill()
    lose_unsynced_notes()
    folder.open("go")
    folder.start(WAYS + body)
    calm = [f"{step}-{step % 2 * 3}" for step in range(8) if step % 2 * 3 in ranks]
    assert folder.finish()["log"].split() == ["before", *calm]


def test_a_power_cut_keeps_only_the_beginning_of_one_ranks_opening(folder):  # noqa: F811
    body = f"""
    for step in job.supersteps(6):
        step.number == 5 and gate("go")
        if (step.number, job.rank) == (4, 0):
            descriptor({ROW}, lambda: gate("close"))
        elif job.rank == 3:
            step.number == 4 and gate("close")
            descriptor({ROW})
        elif job.rank == 0:
            descriptor({ROW})
    """
    job = folder.start(WAYS + body, save_every=4)
    folder.await_gate("close", ranks=2)
    job.wait_for(lambda now: now["saved"] == 4)
    notes = notes_of(folder)
    files = [path for path in notes.rglob("*") if path.is_file()]
    sizes = {path: path.stat().st_size for path in files}
    folder.open("close")
    folder.await_gate("go")
    job.kill()
    # Rank 0's notes survive: they are the longer ones at the gate.
    del sizes[max((path for path in files if path.parent == notes), key=sizes.get)]
    for path, size in sizes.items():
        os.truncate(path, size)
    folder.open("go")
    folder.start(WAYS + body, save_every=4)
    calm = [f"{step}-{rank}" for step in range(6) for rank in (0, 3)]
    assert sorted(folder.finish()["log"].split()) == calm


def test_an_unrecorded_row_before_a_saved_one_that_came_late(folder):  # noqa: F811
    body = f"""
    for step in job.supersteps(6):
        (step.number, job.rank) == (4, 0) and gate("early")
        step.number == 5 and gate("go")
        job.rank == 0 and descriptor({ROW})
        step.arrive()
        (step.number, job.rank) == (4, 0) and gate("late")
        if job.rank == 3:
            step.number == 3 and gate("late")
            descriptor({ROW})
        step.wait()
    """
    job = folder.start(WAYS + body, save_every=4)
    folder.await_gate("late", ranks=1)
    lose_records(folder, job, "early", lambda: folder.await_gate("late", ranks=2), ranks=1)
    folder.open("late")
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 4)
    job.kill()
    before = log_of(folder)
    folder.open("go")
    result = folder.start(WAYS + body, save_every=4).finish()
    assert result.status == 1 and "no record of which rows" in result.stderr, result
    assert log_of(folder) == before


def stop(folder, body):  # noqa: F811
    """Returns the superstep of its save."""
    job = folder.start(body)
    job.wait_for_superstep(2)
    job.launcher.terminate()
    assert job.finish().status == HALTED
    folder.open("go")
    return job.status()["saved"]


@pytest.mark.parametrize("ranks", [{3}, {0, 3}], ids=["one rank", "two"])
def test_a_power_cut_just_after_a_stop(folder, lose_unsynced_notes, ranks):  # noqa: F811
    body = f"""
    for step in job.supersteps(200):
        job.rank in {ranks} and descriptor({ROW})
        time.sleep(0 if os.path.exists("../go") else 0.2)
    """
    stop(folder, WAYS + body)
    lose_unsynced_notes()
    folder.start(WAYS + body)
    calm = [f"{step}-{rank}" for step in range(200) for rank in ranks]
    assert sorted(folder.finish()["log"].split()) == sorted(calm)


def test_notes_that_are_deleted_after_a_stop_has_cut_a_new_log_short(folder):  # noqa: F811
    body = f"""
    for step in job.supersteps(200):
        job.rank == 3 and write(f"log-{{step.number}}", {ROW}, "a")
        time.sleep(0 if os.path.exists("../go") else 0.2)
    """
    is_begun = (folder.path / f"out/log-{stop(folder, body)}").exists()
    shutil.rmtree(notes_of(folder))
    result = folder.start(body).finish()
    assert all(len(log.read_text().split()) <= 1 for log in folder.path.glob("out/log-*"))
    assert result.status == 0 or (is_begun and "put it back" in result.stderr), result
