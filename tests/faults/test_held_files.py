"""A file that stays open goes on from the save, though it may no longer begin as that has it.

A save outlives its execution if a crash comes before it counts. The replay writes the rows before
it anew, with other times in them. `write_otherwise` leaves a file as that does.
"""

import shutil

import pytest

from faults.test_resumed_files import PROGRAM, site  # noqa: F401
from local_cluster import wait_until

# As Fortran appends, and as C writes a table.
WAYS = {
    "by a seek": """
    import sys
    if rank == 3 and n is not None:
        if not hasattr(sys, "held"):
            sys.held = os.open("log", os.O_RDWR | os.O_CREAT)
            os.lseek(sys.held, 0, os.SEEK_END)
        os.write(sys.held, b"%d:early\\n" % n)
""",
    "by a stream of C": """
    import ctypes, sys
    c = ctypes.CDLL(None)
    c.fopen.restype = ctypes.c_void_p
    if rank == 3 and n is None:
        sys.held = ctypes.c_void_p(c.fopen(b"log", b"w"))
    elif rank == 3:
        c.fputs(b"%d:early\\n" % n, sys.held)
        c.fflush(sys.held)
""",
}
ROWS = [f"{n}:early" for n in range(10)]


def write_otherwise(log, word):
    log.write_text(log.read_text().replace("early", word))


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("word", ["later", "much-later"])
def test_a_resume_from_an_earlier_executions_save_has_each_row_once(site, way, word):  # noqa: F811
    site.cut_power(WAYS[way])
    write_otherwise(site.out / "log", word)
    site.finish()
    assert site.rows("log") == ROWS
    assert site.rows(".polder-displaced-log") == [f"{n}:{word}" for n in range(7)]


@pytest.mark.parametrize("way", WAYS)
def test_a_rollback_to_an_earlier_executions_save_has_each_row_once(site, way):  # noqa: F811
    (site.path / "program.py").write_text(PROGRAM.format(act=WAYS[way]))
    job = site.start("--spares 2 --save-every pod=1000")
    for crashes, word in enumerate(["early", "much-later"]):
        wait_until(lambda: len([*site.path.glob("at-*")]) == 6, "the gate")
        status = job.wait_for(lambda now: now["saved"] == 4 and now["pods"][1]["protected"])
        write_otherwise(site.out / "log", word)
        (site.path / "at-3").unlink()
        job.signal_machine(next(one for one in status["machines"] if one["pod"] == 1))
        job.wait_for(lambda now: now["pods"][1]["rollbacks"] > crashes or now["resumed_from"])
    (site.path / "go").touch()
    assert job.finish().status == 0, job.stderr
    assert site.rows("log") == ROWS


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("word", ["early", "much-later"])
def test_it_has_each_row_once_without_the_notes(site, way, word):  # noqa: F811
    site.cut_power(WAYS[way])
    write_otherwise(site.out / "log", word)
    shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    site.finish()
    assert site.rows("log") == ROWS
    assert site.rows(".polder-displaced-log")[-1] == f"6:{word}"


LARGE = """
    if (n, rank) == (0, 3):
        c.fputs(b"." * (17 << 20) + b"\\n", sys.held)
"""


@pytest.mark.parametrize("word", ["early", "much-later"])
def test_a_stream_that_is_too_large_for_the_save_gets_no_broken_row(site, word):  # noqa: F811
    (site.path / "program.py").write_text(PROGRAM.format(act=WAYS["by a stream of C"] + LARGE))
    job = site.start("--spares 1 --save-every pod=1000")
    wait_until(lambda: len([*site.path.glob("at-*")]) == 6, "the gate")
    status = job.wait_for(lambda now: now["saved"] == 4 and now["pods"][1]["protected"])
    (site.path / "at-3").unlink()
    job.signal_machine(next(one for one in status["machines"] if one["pod"] == 1))
    wait_until((site.path / "at-3").exists, "the replay")
    job.kill()
    (site.path / "go").touch()
    write_otherwise(site.out / "log", word)
    left = site.rows("log")
    result = site.start("").finish()
    rows = site.rows("log")
    assert rows.pop(1) == left.pop(1)
    if word == "early":
        assert (result.status, rows) == (0, ROWS), result.stderr
    else:
        assert (result.status, rows) == (1, left) and "bytes at the save" in result.stderr
