"""Bytes beyond a log's last note are a stranger's only if no note can have been lost."""

import os
import time

import pytest

from faults.injuries import HALTED
from faults.test_shared_files import folder  # noqa: F401
from faults.test_shared_logs import lose_records
from local_cluster import program, wait_until
from scripted import PYTHON_ENV, SANITIZER

BODY = """
    for step in job.supersteps(10):
        step.number in (2, 5, 7) and gate(f"go{step.number}")
        if job.rank in %s:
            write("log", f"{step.number}-{job.rank}\\n", "a")
"""
ALONE = BODY % {3}
ROWS = [f"{step}-3" for step in range(10)]


@pytest.fixture
def hold_syncs(tmp_path, monkeypatch):
    """Of the files with that in their path, while a file `held` is beside them."""
    preload = f"{program('libheld_syncs.so')} {SANITIZER or ''}"
    monkeypatch.setitem(PYTHON_ENV, "LD_PRELOAD", preload)

    def hold(part, folders):
        monkeypatch.setenv("HELD_SYNCS_OF", part)
        monkeypatch.setenv("HELD_SYNCS_WHILE", "held")
        markers = [tmp_path / "job" / name / "held" for name in folders]
        for marker in markers:
            marker.parent.mkdir(parents=True, exist_ok=True)
            (marker.parent / ".polder").touch()
            marker.touch()
        return lambda: [marker.unlink() for marker in markers]

    return hold


@pytest.fixture
def lose_unsynced_notes(hold_syncs, tmp_path, monkeypatch):
    syncs = tmp_path / "syncs"
    monkeypatch.setenv("SYNCS_NOTED_IN", str(syncs))

    def lose():
        sizes = dict(line.split(" ", 1)[::-1] for line in syncs.read_text().splitlines())
        for path in tmp_path.glob("job/.polder-changes-*/**/*"):
            path.is_file() and os.truncate(path, int(sizes.get(str(path), 0)))

    return lose


def add_a_line(folder, line="other"):  # noqa: F811
    with (folder.path / "out/log").open("a") as log:
        print(line, file=log)


def run_to_the_save(folder, body=ALONE, meanwhile=str):  # noqa: F811
    job = folder.start(body, save_every=4)
    folder.await_gate("go2")
    meanwhile()
    folder.open("go2")
    folder.await_gate("go5")
    job.wait_for(lambda now: now["saved"] == 4)
    return job


def rows_at_the_end(folder):  # noqa: F811
    """Those of the log, and those that have been moved out of it."""
    folder.open("go7")
    files = folder.finish()
    return files["log"].split(), files.get(".polder-displaced-log", "").split()


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
@pytest.mark.parametrize("saved_line", [[], ["other"]], ids=["alone", "with a stranger"])
def test_rows_that_outlive_their_notes_are_there_once(folder, options, saved_line):  # noqa: F811
    job = run_to_the_save(folder, meanwhile=lambda: saved_line and add_a_line(folder))
    [notes] = job.directory.glob(".polder-changes-*")
    sizes = {path: path.stat().st_size for path in notes.rglob("*") if path.is_file()}
    folder.open("go5")
    folder.await_gate("go7")
    job.kill()
    for path, size in sizes.items():
        os.truncate(path, size)
    folder.start(ALONE, save_every=4, more=options)
    assert rows_at_the_end(folder) == (ROWS[:2] + saved_line + ROWS[2:], ROWS[4:7])


@pytest.mark.parametrize("ranks", [{3}, {0, 3}], ids=["one rank", "two"])
@pytest.mark.parametrize("saved, first", [(0, 0), (4, 0), (4, 5)])
def test_a_power_cut_may_keep_all_rows_and_only_the_synced_notes(
    folder, lose_unsynced_notes, ranks, saved, first  # noqa: F811
):
    body = BODY % f"{ranks} and step.number >= {first}"
    folder.open("go2")
    folder.open("go5")
    job = folder.start(body, save_every=saved or 1000)
    folder.await_gate("go7")
    job.wait_for(lambda now: now["saved"] == saved)
    job.kill()
    lose_unsynced_notes()
    folder.start(body, save_every=saved or 1000)
    calm = [f"{step}-{rank}" for step in range(first, 10) for rank in sorted(ranks)]
    assert sorted(rows_at_the_end(folder)[0]) == calm


@pytest.mark.parametrize("ranks", [{3}, {0, 3}], ids=["one rank", "two"])
@pytest.mark.parametrize("recorded", [set(), {3}], ids=["no record", "one record"])
def test_a_job_that_is_killed_as_it_begins_has_each_row_once(
    folder, hold_syncs, ranks, recorded  # noqa: F811
):
    body = '\n    gate("out")' + BODY % ranks
    release = hold_syncs("/record.", [f"m{number}" for number in {*range(7)} - recorded])
    job = folder.start(body)
    folder.await_gate("out")
    time.sleep(1)  # for rows that must not come yet
    job.kill()
    release()
    folder.open("go2")
    folder.open("go5")
    folder.start(body)
    calm = [f"{step}-{rank}" for step in range(10) for rank in sorted(ranks)]
    assert sorted(rows_at_the_end(folder)[0]) == calm


def test_rows_whose_notes_could_not_be_written_are_there_once(folder):  # noqa: F811
    job = run_to_the_save(folder)
    lose_records(folder, job, "go5", lambda: folder.await_gate("go7"))
    job.wait_for(lambda now: any("cannot write" in hint for hint in now["hints"]))
    folder.crash(rank=3, awaits_rollback=False)
    wait_until(lambda: sum(one["kind"] == "plan" for one in job.events()) > 1, "the next run")
    assert rows_at_the_end(folder) == (ROWS, ROWS[4:7])


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
def test_a_strangers_line_after_a_power_cut_is_kept_beside_the_log(folder, options):  # noqa: F811
    run_to_the_save(folder).kill()
    add_a_line(folder)
    folder.open("go5")
    folder.start(ALONE, save_every=4, more=options)
    assert rows_at_the_end(folder) == (ROWS, [ROWS[4], "other"])


def test_it_stays_in_the_log_after_a_crash(folder):  # noqa: F811
    run_to_the_save(folder)
    add_a_line(folder)
    folder.crash(rank=3)
    folder.open("go5")
    assert rows_at_the_end(folder) == ([*ROWS[:5], "other", *ROWS[5:]], [])


SLOW = """
    for step in job.supersteps(200):
        time.sleep(0 if os.path.exists("../go7") else 0.2)
        if job.rank in %s and step.number >= %d:
            write("log", f"{step.number}-{job.rank}\\n", "a")
"""


@pytest.mark.parametrize(
    "ranks, first", [({3}, 0), ({0, 3}, 0), ({3}, 199)], ids=["one rank", "two", "at the end"]
)
def test_it_stays_in_the_log_after_a_stop(folder, ranks, first):  # noqa: F811
    job = folder.start(SLOW % (ranks, first))
    job.wait_for_superstep(2)
    job.launcher.terminate()
    assert job.finish().status == HALTED
    add_a_line(folder)
    before = (folder.path / "out/log").read_text().split()
    folder.open("go7")
    folder.start(SLOW % (ranks, first))
    rows, displaced = rows_at_the_end(folder)
    assert rows[: len(before)] == before and not displaced
    calm = [f"{step}-{rank}" for step in range(first, 200) for rank in ranks]
    assert sorted(rows) == sorted([*calm, "other"])
