"""A disk that hangs is noticed whatever waits for it, and changes no exit status but a halt's."""

import time

import pytest

from faults.injuries import HALTED, rollbacks
from faults.mixer import Mixer
from local_cluster import SANITIZER, program
from scripted import PYTHON_ENV, script

READER = """
    import os, time
    for step in job.supersteps(4):
        while step.number == 2 and not os.path.exists("go"):
            time.sleep(0.01)
        if step.number == 2:
            step.print(open("rain").read())
"""


@pytest.fixture
def start(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "rain").write_text("7")

    def start(options, held):
        env = PYTHON_ENV | {
            "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
            "HELD_SYNCS_WHILE": str(tmp_path / "hung"),
            "HELD_SYNCS_OF": held,
        }
        command = [*script(tmp_path, READER), "rain"]
        return start_job(options, *command, directory=tmp_path / "job", env=env)

    return start


def test_a_disk_that_hangs_under_the_ledger_halts_the_job(start, tmp_path):
    job = start("--shape 1 --cut-off-after 5 --save-every job=2", "/ledgers/inputs-")
    job.wait_for(lambda status: status["saved"] == 2)
    (tmp_path / "hung").touch()
    (tmp_path / "go").touch()
    result = job.finish(120)
    assert result.status == HALTED and "has not answered for 30 s" in result.stderr


def test_a_job_that_finishes_while_its_archive_hangs_has_finished(start, tmp_path):
    options = "--shape 1 --cut-off-after 5 --save-every job=2 --archive archive"
    job = start(options, f"{tmp_path}/archive/")
    job.wait_for(lambda status: status["saved"] == 2)
    (tmp_path / "hung").touch()
    (tmp_path / "go").touch()
    result = job.finish(120)
    assert (result.status, result.stdout) == (0, "7\n")
    (tmp_path / "hung").unlink()
    again = start(options, "nothing").finish()
    assert again.status == 0 and "already finished" in again.stderr


@pytest.mark.parametrize("held", ["/job0/", "/archive"])
def test_a_stall_of_shared_storage_is_waited_out(start_job, tmp_path, held):
    mixer, stalled = Mixer(tmp_path / "mixer", "2x3"), tmp_path / "stalled"
    env = {
        "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
        "HELD_SYNCS_WHILE": str(stalled),
        "HELD_SYNCS_OF": held,
    }
    options = f"--shape 2x3 --local 6 --spares 1 --cut-off-after 5 --archive {tmp_path}/archive"
    job = start_job(f"{options} --save-every job=10", *mixer.command, env=env)
    job.wait_for(lambda status: status["saved"] >= 10)
    stalled.touch()
    job.wait_for(lambda status: all(machine["storage_stalls"] for machine in status["machines"]))
    time.sleep(35)  # beyond the 30 s after which one disk alone is sick
    stalled.unlink()
    mixer.finish(job)
    assert rollbacks(job.status()) == [0, 0]
    assert "blames no machine" in job.stderr and "answers again" in job.stderr
