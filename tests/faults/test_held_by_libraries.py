"""A file that a library holds from one superstep to the next fails a calm run, with a remedy."""

import gzip
import zipfile

import pytest

from faults.test_library_files import LOOP, ROWS, interrupt, levels  # noqa: F401
from faults.test_shared_files import folder  # noqa: F401
from local_cluster import BUILD, ROOT, SANITIZER, run
from scripted import PYTHON_ENV, script

ZLIB = '_z = ctypes.CDLL("libz.so.1"); _z.gzopen.restype = ctypes.c_void_p; '
HOLDERS = {
    "netcdf4": ('_it = netCDF4.Dataset("held", "w")', "libhdf5"),
    "classic": (
        'netCDF4.Dataset("held", "w", format="NETCDF3_CLASSIC").close(); '
        '_it = netCDF4.Dataset("held", "a")',
        "libnetcdf",
    ),
    "zlib": (ZLIB + '_z.gzopen(b"held", b"w")', "libz"),
    "gzip": ('_it = gzip.open("held", "wt")', "gzip"),
    "gzip on a file": ('_it = gzip.open(open("held", "wb"), "w")', "gzip"),
    "lzma": ('import lzma; _it = lzma.open("held", "w")', "lzma"),
    "zip": ('import zipfile; _it = zipfile.ZipFile("held", "w")', "zipfile"),
    "tar": ('import tarfile; _it = tarfile.open("held", "w")', "tarfile"),
    "unknown": ('from scipy.io import netcdf_file; _it = netcdf_file("held", "w")', "scipy"),
    "lent": (
        ZLIB + '_z.gzdopen(os.open("held.gz", os.O_WRONLY | os.O_CREAT), b"w")',
        "a compressor",
    ),
}
CALM = """
    import ctypes, gzip, netCDF4, os
    for step in job.supersteps(4):
        if step.number == 1:
            %s
        os.write(2, b"superstep %%d\\n" %% step.number)
"""


@pytest.fixture
def calmly(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def finish(body, flags="", shape=1):
        flags = f"--shape {shape} --save-every job=1000 {flags}"
        return start_job(flags, *script(tmp_path, body), env=PYTHON_ENV).finish()

    return finish


@pytest.mark.parametrize("holder", HOLDERS)
def test_it_is_refused_at_its_first_boundary(calmly, holder):
    opening, name = HOLDERS[holder]
    result = calmly(CALM % opening)
    assert result.status == 1 and "in superstep 1 " in result.stderr, result
    assert name in result.stderr and "--unprotected 'held" in result.stderr, result


@pytest.mark.parametrize(
    "opening",
    [
        'import csv; _it = csv.writer(open("rows", "w"))',
        'import logging; logging.basicConfig(filename="log")',
        'import tempfile; _it = tempfile.NamedTemporaryFile(dir=".")',
        'import types; _it = types.SimpleNamespace(log=open("log", "w"))',
        '_it = type("Own", (), {})(); _it.log = open("log", "w")',
        '_it = np.memmap("cells", mode="w+", shape=9)',
        'netCDF4.Dataset("read", "w").close(); _it = netCDF4.Dataset("read")',
    ],
)
def test_the_programs_own_files_may_stay_open(calmly, opening):
    result = calmly(CALM % opening)
    assert result.status == 0, result.stderr


def test_a_library_may_hold_a_file_after_the_last_loop(calmly):
    result = calmly(CALM % "pass" + '    _it = gzip.open("held", "w")')
    assert result.status == 0, result.stderr


def test_a_job_without_saves_refuses_nothing(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    command = script(tmp_path, CALM % HOLDERS["netcdf4"][0])
    assert start_job("--shape 1 --protect off", *command, env=PYTHON_ENV).finish().status == 0


@pytest.mark.parametrize("glob, status", [("h?l*", 0), ("./held", 0), ("eld", 1), ("/held", 1)])
def test_a_pattern_names_whole_parts_of_a_path(calmly, glob, status):
    assert calmly(CALM % HOLDERS["gzip"][0], f"--unprotected {glob}").status == status


@pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build of the library")
def test_a_library_that_is_linked_statically_is_known_by_its_format(start_job, tmp_path):
    (tmp_path / "packer.c").write_text(
        """#include <polder/polder.h>
        #include <zlib.h>
        int main(int count, char** words) {
          polder_start();
          gzFile rows = gzopen(words[1], "w");
          POLDER_FOR(step, 0, 3) gzputs(rows, "a row");
          polder_finish();
        }"""
    )
    libraries = f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lpolder", "-l:libz.a"
    built = run("cc", f"-I{ROOT}/include", tmp_path / "packer.c", *libraries, "-o", tmp_path / "a")
    assert built.status == 0, built.stderr
    result = start_job("--shape 1", tmp_path / "a", tmp_path / "rows.gz").finish()
    assert result.status == 1 and "a compressor holds" in result.stderr, result


@pytest.mark.parametrize("restart", ["crash", "resume"])
def test_a_compressed_log_may_be_opened_for_each_row(interrupt, tmp_path, restart):  # noqa: F811
    row = 'with gzip.open("rows", "at") as _rows: print(step.number, file=_rows)'
    result = interrupt(restart, "pass", row)
    assert result.status == 0, result.stderr
    assert gzip.decompress((tmp_path / "out/rows").read_bytes()).decode() == ROWS


@pytest.mark.parametrize("restart", ["crash", "resume"])
def test_a_file_may_be_opened_for_each_record(interrupt, tmp_path, restart):  # noqa: F811
    record = """with netCDF4.Dataset("series", "a") as _data, zipfile.ZipFile("zip", "a") as _zip:
                _data["level"][len(_data["level"])] = step.number
                _zip.writestr(str(step.number), "part")"""
    result = interrupt(restart, "import zipfile; create().close()", record)
    assert result.status == 0, result.stderr
    assert levels(tmp_path) == list(range(8))
    assert zipfile.ZipFile(tmp_path / "out/zip").namelist() == ROWS.split()


def test_an_unprotected_file_fails_no_restart(folder):  # noqa: F811
    row = '_data["level"][step.number] = 1; print(step.number, file=_rows)'
    body = LOOP % ('_data = create(); _rows = open("rows", "w")', row, "_rows.close()")
    job = folder.start(body, save_every=5, more="--unprotected out/series")
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 5)
    folder.crash()
    folder.open("go")
    assert job.finish().status == 0, job.stderr
    assert (folder.path / "out/rows").read_text() == ROWS
