"""One job never mixes two versions of its code or inputs."""

import os
import py_compile
import zipfile

import pytest

from faults.injuries import crash, members, wait_until_whole
from faults.versioned import EPOCHS, LARGE, RANKS, Model


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def start_with_small_files(model):
    for name in ("argument.dat", "option.csv", "declared.csv", "feed/a/rain", "removed"):
        model.write(name, "1")
    model.write("physics/__init__.py", "RATE = 1")
    body = """
        import physics, pathlib
        for name in ("declared.csv", "feed", "removed"):
            job.input(name)
        names = [sys.argv[1], sys.argv[2][5:], "./declared.csv", "feed/a/rain", "removed"]
        names.append(pathlib.Path("feed/../declared.csv").resolve())
        def rate():
            sizes = [os.path.getsize(name) for name in names]
            values = [int(open(name).read()) for name in names]
            return max(physics.RATE, *sizes, *values) + os.path.exists("feed/new")
    """
    model.start(body, "argument.dat", "--in=option.csv")


def change_small_files(model):
    for name in ("argument.dat", "option.csv", "declared.csv", "feed/a/rain", "feed/new"):
        model.write(name, "22")
    model.write("physics/__init__.py", "RATE = 22")
    (model.folder / "removed").unlink()


def test_a_replacement_goes_on_with_copies_of_small_files(model):
    start_with_small_files(model)
    change_small_files(model)
    model.write("model.py", "half an edit")
    wait_until_whole(model.job, without=model.lose_a_machine())
    assert "declared.csv has changed, and the job goes on" in model.expect_first_version().stderr


def test_a_resume_goes_on_with_copies_of_small_files(model):
    start_with_small_files(model)
    model.stop()
    change_small_files(model)
    model.run()
    assert "physics/__init__.py has changed" in model.expect_first_version().stderr


def test_changed_code_is_taken_only_if_accepted_and_data_stays(model):
    start_with_small_files(model)
    model.stop()
    saved = model.job.status()["saved"]
    change_small_files(model)
    model.write("physics/__init__.py", "RATE = 3")
    model.run("--accept-changed-program")
    assert model.finish().stdout == f"{(saved + 3 * (EPOCHS - saved)) * RANKS}\n"


def test_changed_settings_are_taken_only_if_accepted_and_code_stays(model):
    model.write("rate.toml", "1")
    model.write("physics.py", "FACTOR = 1")
    body = "import physics\nrate = lambda: physics.FACTOR * int(open(sys.argv[1]).read())"
    model.start(body, "rate.toml")
    model.stop()
    saved = model.job.status()["saved"]
    model.write("rate.toml", "3")
    model.write("physics.py", "FACTOR = 100")
    model.run()
    refused = model.job.finish()
    assert refused.status == 2 and "--accept-changed-inputs" in refused.stderr
    model.run("--accept-changed-inputs")
    model.job.wait_for_superstep(saved + 2)
    model.write("rate.toml", "5")
    wait_until_whole(model.job, without=model.lose_a_machine())
    assert model.finish().stdout == f"{(saved + 3 * (EPOCHS - saved)) * RANKS}\n"


def test_an_argument_that_the_job_writes_is_read_as_it_is(model):
    model.write("log", "0")
    body = """
        open("log").read()
        for step in job.once():
            step.sum(total, 0)  # so that no rank is still reading it
        for step in job.once():
            if job.rank == 0:
                open("log", "w").write("1")
        rate = lambda: int(open("log").read()) if job.rank == 0 else 1
    """
    model.start(body, "log")
    model.expect_first_version()


@pytest.mark.parametrize("size", [1, LARGE], ids=["copied", "large"])
def test_all_ranks_read_what_one_has_written_over_an_argument(model, size):
    model.write("log", "0" * size)
    body = """
        held = open("log")
        for step in job.once():
            pass
        for step in job.once():
            if job.rank == 0:
                open("log", "w").write("1")
        rate = lambda: int(open("log").read())
    """
    model.start(body, "log")
    assert "has changed" not in model.expect_first_version().stderr


def overwrite(path, value, offset):
    """One byte, and nothing in the file's size or time shows it."""
    before = path.stat()
    with path.open("r+") as file:
        file.seek(offset)
        file.write(value)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("declared", ["feed/big", "feed", None])
def test_one_changed_byte_of_a_large_input_is_refused_until_it_is_put_back(model, declared):
    model.write("feed/big", "1" * LARGE)
    body = f"""
        {declared!r} and job.input({declared!r})
        with open("feed/big") as file:
            value = int(file.read()[-70000])
        rate = lambda: value
    """
    model.start(body, *[] if declared else ["feed/big"])
    lost = members(wait_until_whole(model.job, saved=1), 0)[-1:]  # the edit soon ends the job
    overwrite(model.folder / "feed/big", "2", LARGE - 70000)
    crash(lost)
    model.expect_refusal("feed/big")
    model.run()
    model.expect_refusal("feed/big")
    model.write("feed/big", "1" * LARGE)
    model.run()
    model.expect_first_version()


def test_a_large_input_that_is_overwritten_while_it_is_open_fails_the_job(model):
    model.write("big", "1" * LARGE)
    model.start('job.input("big"); file = open("big", "rb", 0); rate = lambda: int(file.read(1))')
    overwrite(model.folder / "big", "2", EPOCHS - 1)
    model.finish()
    model.expect_refusal("big")


def test_a_library_that_is_loaded_late_and_rebuilt_is_refused(model):
    model.compile("librate.so", 1)
    model.start('rate = lambda: ctypes.CDLL("./librate.so").rate()')
    model.compile("librate.so", 2)
    model.lose_a_machine()
    model.expect_refusal("library librate.so")


def test_an_installed_module_that_is_upgraded_is_refused(model):
    model.write("site-packages/physics.py", "RATE = 1")
    model.start('sys.path.append("site-packages"); import physics; rate = lambda: physics.RATE')
    model.stop()
    model.write("site-packages/physics.py", "RATE = 2")
    model.run()
    model.expect_refusal("physics.py")


def test_a_worker_whose_wrapper_drops_the_library_is_given_copies(model):
    model.start("rate = lambda: 1", wrapper=["env", "LD_PRELOAD="])
    model.write("model.py", (model.folder / "model.py").read_text().replace(": 1", ": 2"))
    model.lose_a_machine()
    model.expect_first_version()


@pytest.mark.parametrize("form", ["bytecode", "unchecked bytecode", "zip"])
def test_a_module_that_is_not_loaded_from_its_source_keeps_its_version(model, form):
    source = model.folder / ("river.py" if form == "unchecked bytecode" else "source/river.py")

    def build(rate):
        model.write(source, f"rate = lambda: {rate}")
        if form == "zip":
            with zipfile.ZipFile(model.folder / "modules.zip", "w") as archive:
                archive.write(source, source.name)
        else:
            target = model.folder / "river.pyc" if form == "bytecode" else None
            unchecked = py_compile.PycInvalidationMode.UNCHECKED_HASH
            py_compile.compile(source, target, invalidation_mode=unchecked)

    build(1)
    model.start("sys.path.append('modules.zip')\nfrom river import rate")
    build(2)
    model.lose_a_machine()
    model.expect_first_version()


ARCHIVES = {
    "by its importer": "from zipimport import zipimporter as _of\n"
    "rate = _of('a.bundle').load_module('river').rate",
    "before Polder": "from river import rate",
    "run by its path": "import runpy\nrate = runpy.run_path('a.bundle')['rate']",
}


@pytest.mark.parametrize("way", ARCHIVES)
def test_a_zip_file_of_any_name_keeps_its_version(model, way):
    def build(rate):
        with zipfile.ZipFile(model.folder / "a.bundle", "w") as archive:
            for name in "river.py", "__main__.py":
                archive.writestr(name, f"rate = lambda: {rate}")

    build(1)
    early = (
        "import sys; sys.path.append('a.bundle'); import river, runpy; runpy.run_path('model.py')"
    )
    wrapper = ["bash", "-c", f'exec "${{@:1:$#-1}}" -c "{early}"', "sh"]
    model.start(ARCHIVES[way], wrapper=wrapper if way == "before Polder" else ())
    build(2)
    model.lose_a_machine()
    model.expect_first_version()


def test_a_job_may_import_a_zip_file_that_it_writes(model):
    body = """
        import zipfile
        with zipfile.ZipFile(f"{job.rank}.zip", "w") as _archive:
            _archive.writestr("river.py", f"rate = lambda: 1  # {os.getpid()}")
        sys.path.append(f"{job.rank}.zip")
        from river import rate
    """
    model.start(body)
    wait_until_whole(model.job, without=model.lose_a_machine())
    assert "has changed" not in model.expect_first_version().stderr
