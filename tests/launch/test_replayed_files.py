"""A replay on another host leaves another pod's later file as it is, under `--collect`."""

import pytest

from lab import HEAD, Ssh
from local_cluster import wait_until
from scripted import PYTHON_ENV, script

TAKES_TURNS = """
    import os, pathlib, socket, sys, time
    for step in job.supersteps(3):
        if (step.number, job.rank) in [(0, 3), (1, 0)]:
            pathlib.Path("results/table").write_text(f"superstep {step.number}")
        if step.number == 2:
            os.write(2, f"rank {job.rank} waits on {socket.gethostname()}\\n".encode())
            while not os.path.exists(os.path.dirname(sys.argv[0]) + "/go"):
                time.sleep(0.01)
"""


@pytest.fixture
def host_letters():
    return "abcdef"


@pytest.mark.parametrize("is_shared", [True, False], ids=["shared", "unshared"])
def test_the_later_file_is_collected(lab, start_job, host_letters, is_shared):
    if is_shared:
        (lab.shared / "results").mkdir()
        for host in host_letters:
            (lab.disk(host) / "results").symlink_to(lab.shared / "results")
    (lab.work / "hosts").write_text("\n".join(host_letters))
    flags = (
        "--shape 2x3 --hosts hosts --collect results --save-every job=1000 --save-every pod=1000"
    )
    job = start_job(
        [*flags.split(), "--ssh", Ssh(lab).command],
        *script(lab.shared, TAKES_TURNS),
        directory=lab.work / "job",
        prefix=[*lab.on(HEAD), "env", f"PYTHONPATH={PYTHON_ENV['PYTHONPATH']}"],
    )
    wait_until(lambda: job.stderr.count("waits on") >= 6, "the last superstep")
    job.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
    lab.power_off(job.stderr.split("rank 3 waits on ")[-1][0])
    job.wait_for(lambda now: now["pods"][1]["rollbacks"])
    (lab.shared / "go").touch()
    assert job.finish().status == 0, job.stderr
    assert (lab.work / "results/table").read_text() == "superstep 1"
