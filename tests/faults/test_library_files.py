"""Files that a library, or the first superstep that needs them, has opened."""

import sqlite3

import netCDF4
import numpy as np
import pytest

from faults.test_shared_files import folder  # noqa: F401

LOOP = """
    import gzip, logging, netCDF4, sqlite3, fcntl, ctypes
    _kept = {}
    def create(form="NETCDF4"):
        data = netCDF4.Dataset("series", "w", format=form)
        data.createDimension("time", None)
        data.createVariable("level", "i4", ("time",))
        return data
    if job.rank == 3:
        %s
    for step in job.supersteps(8):
        if job.rank == 3:
            %s
        if step.number == 7:
            gate("go")
    if job.rank == 3:
        %s
"""
ROWS = "".join(f"{number}\n" for number in range(8))


@pytest.fixture
def interrupt(folder):  # noqa: F811
    def run(restart, before, within, after="pass"):
        folder.body = LOOP % (before, within, after)
        job = folder.start(folder.body, save_every=5)
        folder.await_gate("go")
        job.wait_for(lambda now: now["saved"] == 5)
        if restart == "crash":
            folder.crash()
        else:
            job.kill()
            job = folder.start(folder.body, save_every=5)
        folder.open("go")
        return job.finish()

    return run


def levels(path):
    with netCDF4.Dataset(path / "out/series") as data:
        return data["level"][:].tolist()


@pytest.mark.parametrize("restart", ["crash", "resume"])
@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_a_dataset_may_be_opened_for_each_record(interrupt, tmp_path, restart, form):
    record = (
        'with netCDF4.Dataset("series", "a") as _data: _data["level"][step.number] = step.number'
    )
    result = interrupt(restart, f"create({form!r}).close()", record)
    assert result.status == 0, result.stderr
    assert levels(tmp_path) == list(range(8))


def test_a_lock_and_a_database_may_stay_open(interrupt, tmp_path):
    opening = '_lock = os.open("lock", os.O_RDWR | os.O_CREAT); fcntl.flock(_lock, fcntl.LOCK_EX); '
    opening += (
        '_base = sqlite3.connect("base"); _base.execute("create table if not exists t (n unique)")'
    )
    row = '_base.execute("insert or replace into t values (?)", [step.number]); _base.commit()'
    after = 'assert subprocess.run(["flock", "-n", "lock", "true"]).returncode == 1'
    result = interrupt("crash", opening, row, after)
    assert result.status == 0, result.stderr
    rows = sqlite3.connect(tmp_path / "out/base").execute("select n from t order by n")
    assert [row[0] for row in rows] == list(range(8))


def test_a_stream_goes_on_although_the_supersteps_change_their_folder(interrupt, tmp_path):
    row = 'print(step.number, file=_rows); os.chdir(f"{_home}/../job")'
    result = interrupt(
        "crash", '_home = os.getcwd(); _rows = open("rows", "w")', row, "_rows.close()"
    )
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/rows").read_text() == ROWS


REDIRECTIONS = {
    "freopen": '_c.freopen(b"rows", b"w", ctypes.c_void_p.in_dll(_c, "stdout"))',
    "dup2": '_file = open("rows", "w"); os.dup2(_file.fileno(), 1); _file.close()',
    "dup": '_file = open("rows", "w"); os.dup2(os.dup(_file.fileno()), 1); _file.close()',
}


@pytest.mark.parametrize("way", REDIRECTIONS)
def test_a_redirected_standard_output_goes_on_from_a_save(interrupt, tmp_path, way):
    opening = f"_c = ctypes.CDLL(None); {REDIRECTIONS[way]}"
    result = interrupt("crash", opening, '_c.puts(b"%d" % step.number)', "_c.fflush(None)")
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/rows").read_text() == ROWS


def test_a_resume_names_a_large_file_that_has_lost_saved_rows(folder):  # noqa: F811
    head, row = "." * (17 << 20), "print(step.number, file=_rows, flush=True)"
    body = LOOP % ('_rows = open("rows", "w"); _rows.write("." * (17 << 20))', row, "pass")
    job = folder.start(body, save_every=5)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 5)
    job.kill()
    folder.open("go")
    rows = folder.path / "out/rows"
    rows.write_text(head + ROWS[:6])
    result = folder.start(body, save_every=5).finish()
    assert result.status == 1 and f"/rows' had {len(head) + 10} bytes" in result.stderr, result
    assert rows.read_text().removeprefix(head) == ROWS[:6]
    rows.write_text(head + ROWS[:10])
    folder.start(body, save_every=5)
    assert folder.finish().keys() == {"rows"}
    assert rows.read_text().removeprefix(head) == ROWS and rows.stat().st_size > len(head)


def test_a_file_may_be_shortened_after_the_save(interrupt, tmp_path):
    row = "step.number == 6 and _rows.truncate(_rows.seek(0)); print(step.number, file=_rows)"
    result = interrupt("resume", '_rows = open("rows", "w", 1)', row)
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/rows").read_text() == "6\n7\n"


def test_two_descriptors_keep_their_common_place(interrupt, tmp_path):
    opening = '_file = open("rows", "w"); _second = os.dup2(_file.fileno(), 50); os.dup2(50, 1)'
    row = 'os.write(1, b"%d" % step.number); os.write(_second, b"\\n")'
    assert interrupt("crash", opening, row).status == 0
    assert (tmp_path / "out/rows").read_text() == ROWS


def test_a_stream_of_first_use_may_be_written_from_its_start(interrupt, tmp_path):
    row = '_kept or _kept.update(s=open("status", "w", 1)); _kept["s"].seek(0); '
    row += 'print("." * step.number, file=_kept["s"])'
    assert interrupt("resume", "pass", row).status == 0
    assert (tmp_path / "out/status").read_text() == "." * 7 + "\n"


def test_a_replay_that_logs_less_loses_no_row(interrupt, tmp_path):
    row = '_is_again or print("slow", file=_log); print(step.number, file=_log)'
    after = 'print("end", file=_log)'
    opening = '_log = open("log", "a", 1); _is_again = os.path.getsize("log") > 0'
    assert interrupt("crash", opening, row, after).status == 0
    saved = "".join(f"slow\n{number}\n" for number in range(5))
    assert (tmp_path / "out/log").read_text() == saved + "5\n6\n7\nend\n"


def test_arrays_that_numpy_appends_stay_whole(interrupt, tmp_path):
    row = "np.save(_file, np.full(9, step.number))"
    assert interrupt("crash", '_file = open("arrays", "ab")', row).status == 0
    with (tmp_path / "out/arrays").open("rb") as file:
        assert [np.load(file)[0] for _ in iter(lambda: file.peek(1), b"")] == list(range(8))


def test_a_log_with_times_gets_each_line_once(interrupt, tmp_path):
    opening = 'logging.basicConfig(filename="log", format="%(relativeCreated)s %(message)s")'
    result = interrupt("crash", opening, "logging.warning(step.number)")
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/log").read_text().split()[1::2] == ROWS.split()


def test_a_command_that_is_run_again_appends_once(interrupt, tmp_path):
    result = interrupt("resume", "pass", 'os.system(f"exec /bin/echo {step.number} >>log")')
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/log").read_text() == ROWS


ON_FIRST_USE = (
    '_kept or _kept.update(rows=open("rows", %r)); print(step.number, file=_kept["rows"])'
)


def test_a_stream_that_is_opened_on_first_use_may_append(interrupt, tmp_path):
    result = interrupt("crash", "pass", ON_FIRST_USE % "a", '_kept["rows"].close()')
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/rows").read_text() == ROWS


def test_a_stream_that_is_opened_on_first_use_does_not_empty_its_file(interrupt, tmp_path):
    result = interrupt("resume", "pass", ON_FIRST_USE % "w", '_kept["rows"].close()')
    assert result.status == 1 and "out/rows anew" in result.stderr, result
    assert (tmp_path / "out/rows").read_text() == ROWS[:10]


def test_each_superstep_may_begin_a_file_and_leave_it_open(interrupt, tmp_path):
    each = '_kept["rows"] = open("rows", "w"); print(step.number, file=_kept["rows"])'
    result = interrupt("resume", "pass", each, '_kept["rows"].close()')
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/rows").read_text() == "7\n"
