"""A file is an input until the job writes to it, however it was opened or named."""

import mmap
import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.injuries import crash, members, wait_until_whole
from faults.versioned import EPOCHS, LARGE, RANKS, Model
from local_cluster import wait_until
from scripted import PROTECTED, PYTHON_ENV, script


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


STREAMS = """
libc = ctypes.CDLL(None)
libc.fopen.restype = libc.fdopen.restype = ctypes.POINTER(ctypes.c_char)
"""

# The first is how Fortran opens a file by default.
READINGS = {
    "descriptor": "with open(os.open(NAME, os.O_RDWR | os.O_CREAT)) as _f: RATE = int(_f.read(1))",
    "mapping": "RATE = int(np.memmap(NAME)[0]) - 48",
    "stream": STREAMS + "RATE = libc.fgetc(libc.fopen(NAME.encode(), b'r+')) - 48",
}


def start_reading(model, way, size=1):
    model.write("rain", "1" * size)
    model.start(f"NAME = 'rain'\n{READINGS[way]}\nrate = lambda: RATE", "rain")


def wait_for_a_save(model):
    saved = wait_until_whole(model.job, saved=1)["saved"]
    model.job.wait_for(lambda status: status["saved"] > saved)


@pytest.mark.parametrize("way", READINGS)
def test_a_finished_job_runs_again_after_an_edit(model, way):
    start_reading(model, way)
    model.expect_first_version()
    model.run()
    assert "already finished" in model.finish().stderr
    model.write("rain", "2")
    model.run()
    assert model.finish().stdout == f"{2 * EPOCHS * RANKS}\n"


@pytest.mark.parametrize("way, size", [("descriptor", LARGE), ("mapping", 1), ("stream", LARGE)])
def test_a_resume_is_refused_until_the_file_is_put_back(model, way, size):
    start_reading(model, way, size)
    model.stop()
    model.write("rain", "2" * size)
    model.run()
    model.finish()
    model.expect_refusal("rain")
    model.write("rain", "1" * size)
    model.run()
    model.expect_first_version()


def test_a_small_file_that_was_closed_is_read_from_its_copy(model):
    start_reading(model, "descriptor")
    wait_for_a_save(model)
    model.write("rain", "2")
    wait_until_whole(model.job, without=model.lose_a_machine())
    model.stop()
    model.run()
    assert "goes on with its copy" in model.expect_first_version().stderr


def test_a_mapped_file_that_is_replaced_is_refused_after_a_crash(model):
    start_reading(model, "mapping")
    model.write("draft", "2")
    (model.folder / "draft").rename(model.folder / "rain")
    model.lose_a_machine()
    model.finish()
    model.expect_refusal("rain")


def edit_while_the_job_reads(model, reading):
    model.write("rain", "1")
    model.start(f"{STREAMS}\n{reading}", "rain")
    with open(model.folder / "rain", "r+") as file:
        file.write("2")
    model.finish()


def test_an_edit_of_a_mapped_file_is_noticed(model):
    edit_while_the_job_reads(
        model, "_cells = np.memmap('rain')\nrate = lambda: int(_cells[0]) - 48"
    )
    model.expect_refusal("rain")


@pytest.mark.parametrize(
    "command",
    [
        "",
        "os.system('true')",
        "_child = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[_file])",
        "_child = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[_file], env={})",
    ],
    ids=["alone", "child has ended", "child holds it", "unheard child holds it"],
)
def test_an_edit_of_a_file_that_a_stream_may_write_is_noticed(model, command):
    reading = f"import subprocess\n_file = libc.fileno(libc.fopen(b'rain', b'r+'))\n{command}"
    edit_while_the_job_reads(model, f"{reading}\nrate = lambda: int(os.pread(_file, 1, 0))")
    model.expect_refusal("rain")


def test_an_edit_is_noticed_after_a_replay_has_had_a_shadow_of_the_file(start_job, tmp_path):
    """Each pod opens it as Fortran does, so the other has "changed" it later."""
    body = """
        import os, time
        job.mailbox("open", "int64")
        for step in job.supersteps(6):
            step.number == 4 and os.write(2, b"at the gate: rank %d\\n" % job.rank)
            while step.number == 4 and not os.path.exists("go"):
                time.sleep(0.02)
            with open("rain", "r+") as _file:
                _file.read(1)
    """
    (tmp_path / "rain").write_text("1" * LARGE)
    command, where = [*script(tmp_path, body), "rain"], ["env", "-C", tmp_path]
    job = start_job(f"{PROTECTED} --save-every job=1000", *command, env=PYTHON_ENV, prefix=where)
    wait_until(lambda: job.stderr.count("at the gate") == 6, "the gate")
    crash(members(wait_until_whole(job), 1)[:1])
    wait_until(lambda: job.stderr.count("at the gate") >= 9, "the replay")
    with (tmp_path / "rain").open("r+") as file:
        file.write("2")
    (tmp_path / "go").touch()
    result = job.finish()
    assert result.status == 1 and "rain has changed" in result.stderr


def test_a_mapping_that_only_reads_excuses_no_store(model):
    model.write("rain", "1")
    body = "import mmap\n_cells = mmap.mmap(os.open('rain', os.O_RDWR), 1, prot=mmap.PROT_READ)"
    model.start(f"{body}\nrate = lambda: _cells[0] - 48", "rain")
    with (model.folder / "rain").open("r+b") as file, mmap.mmap(file.fileno(), 1) as cells:
        cells[:] = b"2"
    model.finish()
    model.expect_refusal("rain")


# The agent hears nothing of the outsider.
UNDONE_EDIT = """
_file = os.open("rain", os.O_RDONLY)
_stream, _cells = libc.fopen(b"rain", b"r"), np.memmap("rain", mode="r")
_outsider = ctypes.CDLL("libc.so.6").open(b"rain", os.O_WRONLY)
_log = open(f"log{{job.rank}}", "a")
def rate():
    is_edited = step.number == 5 and job.rank == 0
    if is_edited:
        os.pwrite(_outsider, b"2", 0)
    found = int({})
    if is_edited:
        os.pwrite(_outsider, b"1", 0)
    print(found, file=_log, flush=True)
    return found
"""


@pytest.mark.parametrize(
    "read",
    [
        "os.pread(_file, 1, 0)",
        "os.read(_file, 1) * (os.lseek(_file, 0, 0) + 1)",
        "libc.fseek(_stream, 1 << 20, 0) + libc.fseek(_stream, 0, 0) + libc.fgetc(_stream) - 48",
        "_cells[0] - 48",
    ],
    ids=["pread", "read", "fgetc", "mapping"],
)
def test_an_edit_that_is_undone_at_once_costs_only_time(model, read):
    """It comes again in the next run, which reads a copy."""
    model.write("rain", "1" * LARGE)
    model.start(STREAMS + UNDONE_EDIT.format(read), "rain", options="--save-every job=4")
    model.job.wait_for_superstep(10)  # at a crawl, so that no save's check meets the edit itself
    model.expect_first_version()
    assert (model.folder / "log0").read_text() == "1\n" * EPOCHS


def test_an_edit_during_an_opening_is_refused(model):
    model.write("rain", "1" * LARGE)
    model.start(STREAMS + UNDONE_EDIT.format("np.fromfile('rain', np.uint8, 1)[0] - 48"), "rain")
    model.finish()
    model.expect_refusal("rain")


@pytest.mark.parametrize("way", ["touch", "same bytes"])
def test_an_input_may_be_stamped_all_the_time(model, way):
    model.write("rain", "1" * LARGE)
    model.start("_file = os.open('rain', 0)\nrate = lambda: int(os.pread(_file, 1, 0))", "rain")
    file = os.open(model.folder / "rain", os.O_WRONLY)
    is_over = threading.Event()

    def stamp():
        while not is_over.is_set():
            os.utime(file) if way == "touch" else os.pwrite(file, b"1", 0)

    with ThreadPoolExecutor() as pool:
        pool.submit(stamp)
        try:
            model.job.wait_for_superstep(model.job.status()["superstep"] + 8)
        finally:
            is_over.set()
    os.close(file)
    model.expect_first_version()


def test_a_write_to_a_file_that_has_changed_is_refused(model):
    model.write("rain", "1")
    write = f"step.number < {EPOCHS - 1} or os.write(_file, b'1')"
    model.start(f"_file = os.open('rain', os.O_RDWR)\nrate = lambda: {write}", "rain")
    model.stop()
    model.write("rain", "2")
    model.run()
    model.finish()
    model.expect_refusal("rain")
    assert (model.folder / "rain").read_text() == "2"


WRITERS = (
    STREAMS
    + """
import mmap, subprocess
WRITE = "import os; os.write(%d, b'1')"
def to_stream(stream, put=lambda to: libc.fputc(49, to)):
    put(stream), libc.fclose(stream)
def by(put):
    return lambda file, name: to_stream(libc.fopen(name.encode(), b"r+"), put)
def spawn(file):
    os.waitpid(os.posix_spawnp("printf", ["printf", "1"], {}, file_actions=[(2, file, 1)]), 0)
_writers = [
    lambda file, name: os.write(file, b"1"),
    lambda file, name: os.write(os.dup(file), b"1"),
    lambda file, name: os.pwrite(file, b"1", 0),
    lambda file, name: os.writev(file, [b"1"]),
    lambda file, name: os.pwritev(file, [b"1"], 0),
    lambda file, name: os.sendfile(file, os.open("one", 0), 0, 1),
    lambda file, name: os.copy_file_range(os.open("one", 0), file, 1),
    lambda file, name: mmap.mmap(file, 1).write(b"1"),
    lambda file, name: to_stream(libc.fdopen(file, b"r+")),
    lambda file, name: to_stream(libc.fopen(name.encode(), b"r+")),
    lambda file, name: subprocess.run(["printf", "1"], stdout=file),
    lambda file, name: spawn(file),
    lambda file, name: subprocess.run(["bash", "-c", f"printf 1 >&{file}"], pass_fds=[file]),
    lambda file, name: subprocess.run([sys.executable, "-c", WRITE % file], pass_fds=[file]),
    lambda file, name: np.array([49], np.uint8).tofile(open(file, "r+b", closefd=False)),
    by(lambda to: libc.fwrite(b"1", 1, 1, to)),
    by(lambda to: libc.fputs(b"1", to)),
    by(lambda to: libc.fprintf(to, b"%d", 1)),
    by(lambda to: libc["__fprintf_chk"](to, 1, b"%d", 1)),
    by(lambda to: libc["__overflow"](to, 49)),
    by(lambda to: libc.fwprintf(to, "%d", 1)),
]
"""
)


@pytest.mark.parametrize("place", ["arguments", "small folder", "large folder"])
def test_the_job_may_write_in_any_way_to_what_it_has_read(model, place):
    names = [f"data/{number}" for number in range(WRITERS.count("),\n"))]
    for name in names:
        model.write(name, "0")
    model.write("one", "1")
    model.write("data/ballast", "0" * (LARGE if place == "large folder" else 1))
    body = f"""
{"" if place == "arguments" else "job.input('data')"}
_files = [os.open(name, os.O_RDWR) for name in {names}]
def rate():
    if step.number == 1 and job.rank == 0:
        for write, file, name in zip(_writers, _files, {names}):
            write(file, name)
    return step.number < 2 or min(int(open(name).read()) for name in {names})
"""
    model.start(WRITERS + body, *(names if place == "arguments" else ()))
    wait_until_whole(model.job, without=model.lose_a_machine())
    model.stop()
    model.run()
    model.expect_first_version()


TOOL = """
#include <stdio.h>
int main(int count, char** words) { return fgetc(fopen(words[1], "r")) - '0'; }
"""


@pytest.mark.parametrize(
    "start, name, size",
    [
        ("subprocess.call(['./tool', NAME])", "rain", 1),
        ("os.system('./tool ' + NAME) >> 8", "feed/rain", 1),
        ("os.waitpid(os.posix_spawnp('tool', ['t', NAME], os.environ), 0)[1] >> 8", "rain", LARGE),
        ("int(subprocess.check_output(['head', '-c1', NAME], env={}))", "feed/rain", LARGE),
    ],
    ids=["static", "in a shell", "in PATH", "without variables"],
)
def test_a_tool_that_gets_no_copy_reads_no_other_version(model, start, name, size):
    model.write("tool.c", TOOL)
    subprocess.run(["cc", "-static", "tool.c", "-o", "tool"], cwd=model.folder, check=True)
    model.environment = {"PATH": f"/nowhere:{model.folder}:{os.environ['PATH']}"}
    model.write(name, "1" * size)
    body = f"import subprocess\nNAME = {name!r}\njob.input({name.split('/')[0]!r})"
    model.start(f"{body}\nrate = lambda: {start}")
    model.write("draft", "2" * size)
    (model.folder / "draft").rename(model.folder / name)
    model.finish()
    model.expect_refusal(name)
    model.write(name, "1" * size)
    model.run()
    model.expect_first_version()


def test_an_optional_file_that_was_missed_makes_another_job(model):
    body = """
        try:
            RATE = int(open("rain", "r+").read())
        except FileNotFoundError:
            RATE = 1
        rate = lambda: RATE
    """
    model.start(body, "rain")
    model.expect_first_version()
    model.write("rain", "2")
    model.run()
    assert model.finish().stdout == f"{2 * EPOCHS * RANKS}\n"


@pytest.mark.parametrize("name, flag", [("a.toml", "inputs"), ("a.py", "program")])
def test_a_resume_with_an_edited_file_of_an_option_must_be_accepted(model, name, flag):
    model.write(name, "1")
    model.start(f"rate = lambda: int(open('{name}').read())", f"--config={name}")
    model.stop()
    saved = model.job.status()["saved"]
    model.write(name, "2")
    model.run()
    refused = model.finish()
    assert refused.status == 2 and name in refused.stderr
    model.run(f"--accept-changed-{flag}")
    assert model.finish().stdout == f"{(2 * EPOCHS - saved) * RANKS}\n"


@pytest.mark.parametrize("argument", ["report.yaml", "--out=report.yaml"])
def test_output_may_be_named_like_settings(model, argument):
    model.write("report.yaml", "yesterday's")
    model.start("rate = lambda: 0 < open('report.yaml', 'w').write(str(step.number))", argument)
    model.stop()
    if "=" in argument:
        shutil.rmtree(model.folder / "job/m0")
    model.run()
    model.expect_first_version()
    model.run()
    assert "already finished" in model.finish().stderr


def test_a_small_input_folder_may_be_deleted(model):
    model.write("settings/river/rate", "1")
    body = """
        job.input("settings")
        RATE = os.path.isdir("settings/river") * int(open("settings/river/rate").read())
        rate = lambda: RATE
    """
    model.start(body, "settings")
    wait_for_a_save(model)
    shutil.rmtree(model.folder / "settings")
    wait_until_whole(model.job, without=model.lose_a_machine())
    model.stop()
    model.run()
    model.expect_first_version()


def test_a_deleted_input_folder_is_not_listed_as_empty(model):
    model.write("gauges/a", "")
    model.start("import glob\njob.input('gauges')\nrate = lambda: len(glob.glob('gauges/*'))")
    (model.folder / "gauges").rename(model.folder / "gone")
    model.finish()
    model.expect_refusal("the list of files in gauges")


def start_with_plug_ins(model):
    for folder, rate in ("ocean", RANKS), ("river", 0), ("lake", 7):
        (model.folder / folder).mkdir()
        model.compile(f"{folder}/libmodel.so", rate)
    model.environment = {"INLAND": "river"}
    folder = "(os.environ['INLAND'] if job.rank else 'ocean')"
    model.start(f"rate = ctypes.CDLL({folder} + '/libmodel.so').rate")


def test_ranks_may_load_different_plug_ins_of_one_name(model):
    start_with_plug_ins(model)
    wait_until_whole(model.job, without=model.lose_a_machine())
    model.stop()
    model.run("--accept-changed-program")
    model.expect_first_version()
    model.run()
    assert "already finished" in model.finish().stderr


def test_a_resume_takes_no_other_plug_in_of_that_name(model):
    start_with_plug_ins(model)
    model.stop()
    model.environment = {"INLAND": "lake"}
    model.run()
    model.finish()
    model.expect_refusal("libmodel.so")
