"""A launcher takes all pods back to the job save with no flag."""

import pytest

from faults.test_going_back import NO_SAVES, TAKES_TURNS, WENT_BACK
from lab import HEAD, Ssh, start_slurm
from local_cluster import wait_until
from scripted import PYTHON_ENV, script


@pytest.fixture
def host_letters():
    return "abcd"


@pytest.mark.parametrize("launcher", ["ssh", "slurm"])
def test_the_later_store_stands_when_a_host_is_lost(lab, start_job, host_letters, launcher):
    (lab.shared / "table").write_text(".")
    (lab.work / "hosts").write_text("\n".join(host_letters))
    options = f"--shape 2x3 {NO_SAVES}".split()
    prefix = [*lab.on(HEAD), "env", f"PYTHONPATH={PYTHON_ENV['PYTHONPATH']}"]
    if launcher == "ssh":
        options += ["--hosts", "hosts", "--ssh", Ssh(lab).command]
    else:
        prefix += ["salloc", "--nodes=4", "--no-kill"]
    job = start_job(
        options,
        *script(lab.shared, TAKES_TURNS),
        lab.shared,
        directory=lab.work / "job",
        env=start_slurm(lab) if launcher == "slurm" else None,
        prefix=prefix,
    )
    wait_until(lambda: job.stderr.count("waits on") >= 6, "the last superstep")
    job.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
    lost, printer = (job.stderr.split(f"rank {rank} waits on ")[-1][0] for rank in (3, 0))
    lab.power_off(lost)
    wait_until(lambda: job.stderr.count("rank 3 waits") > 1, "the second arrival")
    (lab.shared / "go").touch()
    result = job.finish()
    lines = result.stdout.splitlines()
    if lost == printer:  # whose last lines may repeat
        lines = list(dict.fromkeys(lines))
    assert (result.status, lines) == (0, ["0", "1", "2"]), result.stderr
    assert WENT_BACK in result.stderr and (lab.shared / "table").read_text() == "1"
