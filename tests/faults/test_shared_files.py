"""Workers of several pods write one file in a folder that they share."""

import pytest

from local_cluster import wait_until
from scripted import PYTHON_ENV, script

TAKES_TURNS = """
    import os, pathlib, time
    for step in job.supersteps(3):
        if (step.number, job.rank) in [(0, 3), (1, 0)]:
            pathlib.Path("table").write_text(f"superstep {step.number}")
        while step.number == 2 and not os.path.exists("go"):
            pathlib.Path(f"arrived-{job.rank}").touch()
            time.sleep(0.01)
"""


@pytest.fixture
def table_after_a_crash(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options = "--shape 2x3 --local 6 --spares 1 --save-every job=1000 --save-every pod=1000"
    job = start_job(options, *script(tmp_path, TAKES_TURNS), env=PYTHON_ENV)
    wait_until(lambda: len(list(tmp_path.glob("arrived-*"))) == 6, "the last superstep")
    status = job.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
    job.signal_machine(next(one for one in status["machines"] if one["pod"] == 1))
    job.wait_for(lambda now: now["pods"][1]["rollbacks"])
    (tmp_path / "go").touch()
    assert job.finish().status == 0, job.stderr
    return (tmp_path / "table").read_text()


@pytest.mark.xfail(strict=True, reason="a replay overwrites another pod's later write")
def test_the_later_write_stands(table_after_a_crash):
    assert table_after_a_crash == "superstep 1"
