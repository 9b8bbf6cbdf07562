"""Which of the files among a job's arguments are its inputs, and which it writes or observes."""

import contextlib
import os
import sqlite3

import pytest

from faults.versioned import EPOCHS, LARGE, RANKS, Model


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def expect_to_stay_finished(model):
    model.expect_first_version()
    model.run()
    assert "already finished" in model.finish().stderr


@pytest.mark.parametrize("argument", ["gauge.yaml", "--feed=gauge.yaml"])
def test_an_observed_file_may_be_named_like_settings(model, argument):
    model.write("gauge.yaml", "1")
    model.start("rate = lambda: job.observe(lambda: len(open('gauge.yaml').read()))", argument)
    model.stop()
    model.write("gauge.yaml", "2")
    model.run()
    expect_to_stay_finished(model)


def test_machines_may_find_a_feed_in_different_versions(model):
    model.link("gauge.yaml", "/proc/self/stat")
    model.launch("rate = lambda: 1", "--feed=gauge.yaml")
    model.expect_first_version()


def test_an_observed_database_may_change(model):
    body = """
        import sqlite3
        def _least():
            return sqlite3.connect("gauge", timeout=60).execute("select min(x) from t").fetchall()
        rate = lambda: job.observe(lambda: _least()[0][0])
    """
    with contextlib.closing(sqlite3.connect(model.folder / "gauge", timeout=60)) as gauge:
        gauge.executescript("create table t(x); insert into t values(1)")
        model.start(body, "gauge")
        gauge.executescript("insert into t values(2)")
    expect_to_stay_finished(model)


SETTINGS = {
    "written back": "RATE = int(open('a.toml').read(1)); open('a.toml', 'a').write('#')",
    "a+": (
        "_file = os.open('a.toml', os.O_RDWR | os.O_APPEND)\n"
        "RATE = int(os.pread(_file, 1, 0)); os.close(_file)"
    ),
    "defaults": (
        "os.path.exists('a.toml') or open('a.toml', 'w').write('1')\n"
        "RATE = int(open('a.toml').read() or 1)"
    ),
}


@pytest.mark.parametrize("way", SETTINGS)
def test_edited_settings_make_another_job_even_if_the_program_writes_to_them(model, way):
    if way != "defaults":
        model.write("a.toml", "1")
    model.launch(f"{SETTINGS[way]}\nrate = lambda: RATE", "a.toml")
    model.expect_first_version()
    model.write("a.toml", "2")
    model.run()
    assert model.finish().stdout == f"{2 * EPOCHS * RANKS}\n"


def test_a_mapped_file_of_a_large_folder_may_not_be_edited_after_a_stop(model):
    model.write("data/rain", "1" * LARGE)
    model.start(
        "job.input('data')\nRATE = int(np.memmap('data/rain')[0]) - 48\nrate = lambda: RATE"
    )
    model.stop()
    model.write("data/rain", "2" * LARGE)
    model.run()
    model.finish()
    model.expect_refusal("data/rain")


UNHEARD = pytest.mark.xfail(strict=True, reason="unheard-write-to-an-opened-argument-fails-the-job")


@pytest.mark.parametrize(
    "write",
    [
        "libc.dprintf(_file, b'%d', 1)",
        "libc['__dprintf_chk'](_file, 1, b'%d', 1)",
        "os.dup2(_file, 2); libc.perror(b'1')",
        pytest.param("subprocess.run('echo 1 > out', shell=True, env={})", marks=UNHEARD),
        "open('link', 'w').write('1')",
    ],
    ids=["dprintf", "fortified", "stderr", "child without variables", "hard link"],
)
def test_the_job_may_overwrite_an_old_result(model, write):
    model.write("out", "0")
    os.link(model.folder / "out", model.folder / "link")
    body = f"""
        import subprocess
        libc = ctypes.CDLL(None)
        _file = os.open("out", os.O_RDWR)
        if job.rank == 0:
            {write}
        rate = lambda: 1
    """
    model.launch(body, "out")
    expect_to_stay_finished(model)
    assert (model.folder / "out").read_text().startswith("1")


@pytest.mark.xfail(strict=True, reason="edit-of-an-old-result-fails-a-fortran-job")
def test_an_old_result_that_the_job_never_reads_may_change(model):
    model.write("out", "0")
    write = f"step.number < {EPOCHS - 1} or os.write(_file, b'1')"
    model.start(f"_file = os.open('out', os.O_RDWR | os.O_CREAT)\nrate = lambda: {write}", "out")
    model.stop()
    model.write("out", "2")
    model.run()
    model.expect_first_version()


def test_the_job_may_write_to_any_of_many_old_results(model):
    model.write("out", "0")
    body = """
        for _other in range(300):
            os.close(os.open(str(_other), os.O_RDWR | os.O_CREAT))
        _file = os.open("out", os.O_RDWR)
        rate = lambda: os.pwrite(_file, b"1", 0)
    """
    model.launch(body, "out")
    expect_to_stay_finished(model)


@pytest.mark.parametrize("others, command", [(300, ""), (0, "os.system('true')")])
def test_an_edit_is_noticed_whatever_else_the_program_does(model, others, command):
    model.write("rain", "1")
    body = f"""
        for _other in range({others}):
            os.close(os.open(str(_other), os.O_RDWR | os.O_CREAT))
        _file = os.open("rain", os.O_RDWR)
        {command}
        rate = lambda: int(os.pread(_file, 1, 0))
    """
    model.start(body, "rain")
    with open(model.folder / "rain", "r+") as file:
        file.write("2")
    model.finish()
    model.expect_refusal("rain")
