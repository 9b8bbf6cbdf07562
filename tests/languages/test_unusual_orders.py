"""Valid programs that meet a save, a resume or a declaration at an awkward moment."""

import pytest

from languages.test_fortran import build
from local_cluster import BUILD, ROOT, SANITIZER, program, run
from scripted import PYTHON_ENV, script

pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build of the library")

SAVING = "--shape 2x3 --local 6 --save-every job=1"


@pytest.fixture(scope="module")
def orders(tmp_path_factory):
    built = tmp_path_factory.mktemp("orders") / "a"
    source = ROOT / "tests/languages/unusual_orders.cpp"
    library = [f"-I{ROOT}/include", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lpolder"]
    done = run("c++", "-std=c++20", "-O1", "-ffp-contract=off", source, *library, "-o", built)
    assert done.status == 0, done.stderr
    return built


def output_of(job):
    result = job.finish()
    assert result.status == 0, result.stderr
    return result.stdout.split()


def stop_after(job, superstep):
    job.wait_for_superstep(superstep)
    run(program("polder"), "stop", "--dir", job.directory)
    assert job.finish().status == 75


def test_a_save_while_a_thread_reads_a_stream(start_job, tmp_path, orders):
    assert output_of(start_job(SAVING, orders, "listen", tmp_path / "note")) == ["done"]


def test_a_save_inside_a_write_statement(start_job, tmp_path):
    solver = build(tmp_path, "tests/languages/loop_in_write.f90")
    output_of(start_job(SAVING, solver, tmp_path / "result"))
    assert (tmp_path / "result0").read_text().split() == ["steps", "3"]


def test_a_constant_after_one_pod_arrived_early(start_job, orders):
    assert output_of(start_job("--shape 2x3 --local 6", orders, "declare")) == ["7"]


def test_own_revert_and_wait_on_fewer_machines(start_job, tmp_path, orders):
    command = [orders, "reject", tmp_path / "go"]
    job = start_job("--shape 6 --local 6", *command)
    stop_after(job, 3)
    (tmp_path / "go").touch()
    assert output_of(start_job("--shape 6 --local 3", *command, directory=job.directory)) == ["1"]


def test_paths_stay_keys_through_a_resume(start_job, tmp_path):
    body = f"""
        import collections, os, pathlib, time
        counts = collections.Counter()
        for step in job.supersteps(400):
            time.sleep(0 if os.access("{tmp_path}/go", os.F_OK) else 0.2)
            counts[pathlib.Path("ab"[step.number % 2])] += 1
        if job.rank == 0:
            job.print(len(counts), counts[pathlib.Path("a")])
    """
    words = ["--shape 3 --local 3", *script(tmp_path, body)]
    job = start_job(*words, env=PYTHON_ENV)
    stop_after(job, 3)
    (tmp_path / "go").touch()
    assert output_of(start_job(*words, env=PYTHON_ENV, directory=job.directory)) == ["2", "200"]
