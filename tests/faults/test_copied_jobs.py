"""A job has renamed a folder since its save, and is resumed in another working directory."""

import shutil

import pytest

from local_cluster import wait_until
from scripted import PYTHON_ENV, script

MODEL = """
import os, time
from pathlib import Path

out = Path({out!r})
for step in job.supersteps(8):
    if job.rank == 0 and step.number < 7:
        (out / "day.part").mkdir(exist_ok=True)
        (out / f"day.part/hour{{step.number}}").write_text("x")
    if job.rank == 0 and step.number == 6:
        (out / "day.part").rename(out / "day")
    while step.number == 7 and not os.path.exists({go!r}):
        time.sleep(0.01)
"""


@pytest.mark.parametrize("how", ["copied", "moved", "absolute"])
def test_a_rename_is_taken_back_only_where_the_job_works(start_job, tmp_path, how):
    site, other = tmp_path / "site", tmp_path / "other"
    (site / "out").mkdir(parents=True)
    out = str(site / "out") if how == "absolute" else "out"
    command = script(tmp_path, MODEL.format(out=out, go=str(tmp_path / "go")))

    def start(folder):
        where = {"prefix": ["env", "-C", str(folder)], "directory": folder / "job"}
        options = "--shape 3 --local 3 --dead-after 20 --save-every job=4"
        return start_job(options, *command, env=PYTHON_ENV, **where)

    job = start(site)
    job.wait_for(lambda now: now["saved"] == 4)
    wait_until((site / "out/day").exists, "the rename")
    job.kill()
    shutil.copytree(site, other)
    if how == "moved":
        shutil.rmtree(site / "out")
    (tmp_path / "go").touch()
    result = start(other).finish()
    assert result.status == 0, result.stderr
    for folder in {"copied": [site, other], "moved": [other], "absolute": [site]}[how]:
        assert [path.name for path in (folder / "out").iterdir()] == ["day"]
        assert len([*(folder / "out/day").iterdir()]) == 7
