"""`polder stop --finish`, for any program and by each kind of launch."""

import pytest

from lab import HEAD, Ssh
from launch.test_attach import polder
from launch.test_tree import shows_all
from local_cluster import program, run, wait_until
from scripted import PYTHON_ENV, script

HEEDS = """
    import time
    ending = job.state("ending", np.int32)
    for step in job.supersteps():
        time.sleep(0.01)
        step.broadcast(ending, job.rank == 0 and step.asked_to_finish(), 0)
        if step.get(ending):
            break
    for step in job.once():
        step.print("ended")
"""


@pytest.mark.parametrize("given_on", [HEAD, "d"], ids=["the launcher's host", "a spare"])
def test_the_request_reaches_rank_0(lab, start_job, given_on):
    (lab.work / "hosts").write_text("\n".join(lab.names))
    options = [*"--shape 3 --spares 1 --hosts hosts --env OPENBLAS_NUM_THREADS".split()]
    job = start_job(
        [*options, "--ssh", Ssh(lab).command],
        *script(lab.shared, HEEDS),
        directory=lab.work / "job",
        env=PYTHON_ENV,
        prefix=lab.on(HEAD),
    )
    job.wait_for(shows_all(4))
    job.wait_for_superstep(2)
    folder = "job" if given_on == HEAD else "job/disk0"
    command = run(*lab.on(given_on), program("polder"), "stop", "--finish", "--dir", folder)
    assert command.status == 0, command.stderr
    result = job.finish()
    assert (result.status, result.stdout) == (0, "ended\n" * 3), result.stderr
    assert polder(lab, "stop", "--finish", "--dir", "job").status == 0


def test_a_program_that_never_looks_goes_on(start_job, ticker):
    job = start_job("--shape 3 --local 3", *ticker.command)
    wait_until(lambda: job.stdout, "a line")
    for folder, words in ((job.directory, "asked_to_finish"), (job.directory / "x", "no job")):
        refusal = run(program("polder"), "stop", "--finish", "--dir", folder)
        assert refusal.status == 2 and words in refusal.stderr
    assert ticker.finish(job) == ticker.LINES
