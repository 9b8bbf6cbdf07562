import pytest

from local_cluster import program, run, wait_until
from scripted import PYTHON_ENV, script


@pytest.fixture
def stop_and_resume(start_job, tmp_path):
    """Stops the job once it has printed `holding`, and returns the result of its resume."""

    def play(body):
        go = tmp_path / "go"
        command = script(tmp_path, body.replace("GO", repr(str(go))))
        job = start_job("--shape 2 --local 1", *command, env=PYTHON_ENV)
        wait_until(lambda: "holding" in job.stdout or job.launcher.poll() is not None, "output")
        run(program("polder"), "stop", "--dir", job.directory)
        assert job.finish().status == 75, job.stderr
        go.touch()
        options = "--shape 2 --local 1"
        return start_job(options, *command, directory=job.directory, env=PYTHON_ENV).finish()

    return play
