"""Code that is found by a search, and files that come and go, keep one version too. A job whose
files have not changed is never refused."""

import os
import shlex
import shutil
import stat

import pytest

from faults.injuries import wait_until_whole
from faults.versioned import EPOCHS, RANKS, Model
from local_cluster import program


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def after_a_crash(model, change):
    wait_until_whole(model.job, saved=1)
    change()
    model.lose_a_machine()


def expect_a_new_run(model, rate):
    model.run()
    result = model.finish()
    assert (result.status, result.stdout) == (0, f"{rate * EPOCHS * RANKS}\n"), result.stderr


def expect_no_new_run(model):
    model.run()
    assert "already finished" in model.finish().stderr


def behind_a_wrapper(model, command):
    model.write("run.sh", f"#!/bin/sh\nexec {command}\n")
    (model.folder / "run.sh").chmod(0o755)
    model.command = ["./run.sh"]
    model.run()


def test_a_wrapper_hides_no_switched_program(model):
    for release, tail in ("one", b""), ("two", b"rebuilt"):
        (model.folder / release).mkdir()
        with open(shutil.copy(program("ticker"), model.folder / release), "ab") as file:
            file.write(tail)
    model.link("current", "one")
    behind_a_wrapper(model, "current/ticker 1000000000")
    after_a_crash(model, lambda: model.link("current", "two"))
    result = model.job.finish()
    assert result.status == 1 and "program ticker has changed" in result.stderr


def test_a_wrapper_hides_no_switched_modules(model):
    for rate in 1, 2:
        model.write(f"release-{rate}/physics.py", f"RATE = {rate}")
    model.link("current", "release-1")
    model.start("import physics\nrate = lambda: physics.RATE", script="current/model.py")
    model.job.kill()
    shutil.rmtree(model.folder / "job")
    shutil.copy(model.folder / "current/model.py", model.folder / "release-2")
    behind_a_wrapper(model, shlex.join(model.command))
    after_a_crash(model, lambda: model.link("current", "release-2"))
    assert "physics.py has changed" in model.expect_first_version().stderr


@pytest.mark.parametrize("crashes", [False, True])
def test_a_late_import_comes_from_the_release_that_the_job_began_with(model, crashes):
    for rate in 1, 2:
        model.write(f"release-{rate}/late.py", f"RATE = {rate}")
    model.link("current", "release-1")
    body = f"rate = lambda: step.number < {EPOCHS - 1} or __import__('late').RATE"
    model.start(body, script="current/model.py")
    shutil.copy(model.folder / "current/model.py", model.folder / "release-2")
    model.link("current", "release-2")
    if crashes:
        model.lose_a_machine()
    model.expect_first_version()


OPTIONAL_MODULE = """
    try:
        from local_settings import RATE
    except ImportError:
        RATE = {}
    rate = lambda: RATE
"""


def test_a_module_that_is_deleted_is_missed(model):
    model.write("local_settings.py", "RATE = 1")
    model.start(OPTIONAL_MODULE.format(2))
    after_a_crash(model, (model.folder / "local_settings.py").unlink)
    model.expect_refusal("local_settings.py")


def test_a_library_that_is_added_may_be_preloaded(model):
    model.start("rate = lambda: 1")
    model.stop()
    model.compile("profiler.so", 1)
    model.environment = {"LD_PRELOAD": "./profiler.so"}
    expect_a_new_run(model, 1)


def test_a_package_that_is_added_is_refused(model):
    model.start(OPTIONAL_MODULE.format(1))
    after_a_crash(model, lambda: model.write("local_settings/__init__.py", "RATE = 2"))
    model.expect_refusal("local_settings/__init__.py")


def test_a_module_that_is_added_is_not_seen(model):
    model.start(OPTIONAL_MODULE.format(1))
    after_a_crash(model, lambda: model.write("local_settings.py", "RATE = 2"))
    assert "local_settings.py was not there" in model.expect_first_version().stderr


def test_a_finished_job_runs_again_with_code_that_is_found_first(model):
    for folder, rate in ("one", 1), ("two", 2):
        model.write(f"{folder}/physics.py", "RATE = 1")
        model.compile(f"{folder}/librate.so", rate)
    model.environment = {"LD_LIBRARY_PATH": "one"}
    model.start(
        """
        sys.path.append("one")
        import physics
        rate = lambda: physics.RATE * ctypes.CDLL("librate.so").rate()
        """
    )
    model.expect_first_version()
    model.write("plot.py", "")
    model.environment = {"LD_LIBRARY_PATH": "one:two"}
    expect_no_new_run(model)
    model.environment = {"LD_LIBRARY_PATH": "two:one"}
    expect_a_new_run(model, 2)
    model.write("physics.py", "RATE = 3")
    expect_a_new_run(model, 6)


def test_a_copy_of_a_library_does_not_end_its_check(model):
    model.compile("librate.so", 1)
    (model.folder / "out").mkdir()
    model.start(
        """
        import shutil
        rate = ctypes.CDLL("./librate.so").rate
        shutil.copy("librate.so", "out") if job.rank == 0 else None
        """
    )
    after_a_crash(model, lambda: model.compile("librate.so", 2))
    model.expect_refusal("library librate.so")


@pytest.mark.parametrize("file", ["libmodel.so", "lib.cpython-311-x86_64-linux-gnu.so"])
def test_two_plug_ins_may_have_one_name(model, file):
    for folder, rate in ("ocean", 3), ("land", 2):
        (model.folder / folder).mkdir()
        model.compile(f"{folder}/{file}", rate)
    model.start(
        f"""
        ocean, land = ctypes.CDLL("ocean/{file}"), ctypes.CDLL("land/{file}")
        rate = lambda: ocean.rate() - land.rate()
        """
    )
    model.lose_a_machine()
    model.expect_first_version()


def test_a_chmod_makes_no_namesake_a_new_version(model):
    model.write("ocean/utils.py", "RATE = 1")
    model.write("land/utils.py", "RATE = 2 - 1")
    late = f"__import__('land.utils').utils.RATE if step.number > {EPOCHS - 9} else 1"
    model.start(f"import ocean.utils\nrate = lambda: {late}")
    (model.folder / "land/utils.py").chmod(0o640)
    model.expect_first_version()


def test_a_job_may_add_to_an_input_folder(model):
    model.write("physics/friction.py", "RATE = 1")
    body = """
        job.input("physics")
        sys.dont_write_bytecode = False
        import physics.friction
        open(f"physics/used-by-{job.rank}", "w").close()
        rate = lambda: physics.friction.RATE * ("friction.py" in os.listdir("physics"))
    """
    model.start(body)
    model.lose_a_machine()
    model.expect_first_version()


def test_a_job_copies_its_settings_over_the_last_copy(model):
    for name in "settings.py", "out/settings.py":
        model.write(name, "RATE = 1")
        (model.folder / name).chmod(0o600)
    model.start("import shutil\njob.rank or shutil.copy('settings.py', 'out')\nrate = lambda: 1")
    model.expect_first_version()
    assert stat.S_IMODE(os.stat(model.folder / "out/settings.py").st_mode) == 0o600


def test_an_observed_argument_is_seen_as_it_is_now(model):
    model.write("gauge", "1")
    body = f"""
        def rate():
            looks = step.number in (0, {EPOCHS - 1})
            return int(step.observe(lambda: np.loadtxt("gauge"))) if looks else 1
    """
    model.start(body, "gauge")
    model.write("gauge", "2")
    assert model.finish().stdout == f"{(EPOCHS + 1) * RANKS}\n"


def test_a_new_file_in_an_input_folder_is_there_after_the_boundary(model):
    model.write("feed/first", "")
    body = """
        job.input("feed")
        def rate():
            open(f"feed/{step.number}-{job.rank}", "w").write("1")
            before = f"feed/{step.number - 1}-{(job.rank + 1) % job.ranks}"
            return step.number == 0 or int(open(before).read())
    """
    model.start(body)
    model.expect_first_version()


def test_absolute_paths_mean_the_same_in_another_working_directory(model):
    case = model.folder
    model.write("rate", "1")
    body = "rate = lambda: int(open(sys.argv[1]).read())"
    model.start(body, case / "rate", script=case / "model.py")
    model.stop()
    model.write("rate", "2")
    model.working_directory = "/"
    model.run()
    model.expect_first_version()
    model.write("rate", "1")
    model.working_directory = case
    expect_no_new_run(model)


def test_an_acceptance_that_fails_leaves_the_save_its_copy(model):
    model.write("rain", "1")
    model.start("job.input('rain')\nrate = lambda: int(open('rain').read())")
    model.stop()
    model.write("rain", "2")
    model.run("--accept-changed-inputs")
    assert model.finish().status == 1
    expect_a_new_run(model, 1)


RESOLVED = {
    "search path": "sys.path.insert(0, os.path.realpath('current'))\nfrom physics import RATE",
    "input": "job.input('feed')\nRATE = int(open(os.path.realpath('feed/latest')).read())",
    "other folder": "os.chdir('current')\nRATE = int(open('rate').read())\nos.chdir('..')",
}


@pytest.mark.parametrize("way", RESOLVED)
def test_a_file_under_another_name_keeps_its_version(model, way):
    def show(rate):
        model.link("current", f"release-{rate}")
        model.link("feed/latest", f"../release-{rate}/rate")

    (model.folder / "feed").mkdir()
    for rate in 1, 2:
        model.write(f"release-{rate}/physics.py", f"RATE = {rate}")
        model.write(f"release-{rate}/rate", str(rate))
    show(1)
    model.start(RESOLVED[way] + "\nrate = lambda: RATE", "rate")
    overwrite = way == "other folder"
    after_a_crash(model, lambda: model.write("current/rate", "2") if overwrite else show(2))
    model.expect_first_version()


@pytest.mark.parametrize("command", ["cp", "cp -r", "cp -a"])
def test_cp_takes_the_jobs_copy_for_the_file(model, command):
    names = ["rate", "physics.py", "data/rain"]
    for name in names:
        model.write(name, "1")
    (model.folder / "out").mkdir()
    body = f"""
        job.input("data")
        if job.rank == 0:
            assert os.system("{command} rate physics.py data/rain out") == 0
        rate = lambda: 1
    """
    model.start(body, "rate")
    model.expect_first_version()
    assert [path.read_text() for path in (model.folder / "out").iterdir()] == ["1"] * 3
