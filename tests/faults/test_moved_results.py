"""Results are moved between two runs, and a link is left in their place."""

import os

import pytest

from scripted import PYTHON_ENV, script

MODEL = """
import os, time

if job.rank == 0:
    os.makedirs("out", exist_ok=True)
    with open("out/table", "w") as _file:
        _file.write("head\\n")
for step in job.supersteps(8):
    while step.number == 6 and not os.path.exists("go"):
        time.sleep(0.01)
    if job.rank == 0:
        with open("out/table", "a") as _file:
            _file.write(f"{step.number}\\n")
        with open(f"out/frame{step.number}", "w") as _file:
            _file.write(str(step.number))
        os.symlink(f"frame{step.number}", "out/next")
        os.replace("out/next", "out/latest")
"""

LED_ELSEWHERE = pytest.mark.xfail(
    strict=True, reason="resume-refuses-results-behind-a-changed-link"
)


@pytest.mark.parametrize("name", ["out", "out/table", pytest.param("linked", marks=LED_ELSEWHERE)])
def test_a_resume_goes_on_with_them(start_job, tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    if name == "linked":
        os.mkdir(name)
        os.symlink(name, "out")
    options = "--shape 3 --local 3 --dead-after 20 --save-every job=6"
    command = script(tmp_path, MODEL)
    job = start_job(options, *command, env=PYTHON_ENV)
    job.wait_for(lambda now: now["saved"] == 6)
    job.kill()
    os.rename(name, "moved")
    if name == "linked":
        os.remove(name := "out")
    os.symlink(tmp_path / "moved", name)
    (tmp_path / "go").touch()
    result = start_job(options, *command, env=PYTHON_ENV, directory=job.directory).finish()
    assert result.status == 0, result.stderr
    assert (tmp_path / "out/table").read_text().split() == ["head", *"01234567"]
    assert [(tmp_path / f"out/frame{one}").read_text() for one in range(8)] == [*"01234567"]
    assert os.readlink("out/latest") == "frame7"
