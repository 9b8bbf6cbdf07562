"""A save that was aimed far ahead comes sooner once the supersteps slow down."""

from local_cluster import program, run
from scripted import PROTECTED, PYTHON_ENV, script

# Each superstep takes a second from the moment that there is a file `slow`.
PROGRAM = """
    import os, time
    for step in job.supersteps():
        if os.path.exists("slow"):
            time.sleep(1)
"""


def test_a_stop_does_not_wait_for_a_line_that_was_aimed_at_quick_supersteps(
    start_job, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    job = start_job(PROTECTED, *script(tmp_path, PROGRAM), env=PYTHON_ENV)
    job.wait_for_superstep(1000)
    (tmp_path / "slow").touch()
    run(program("polder"), "stop", "--dir", job.directory)
    assert job.finish().status == 75
    assert job.status()["saved"] >= 1000
