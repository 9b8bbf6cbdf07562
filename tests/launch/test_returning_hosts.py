"""`--collect` from hosts that were away, full, or not asked for their files at the time."""

import os

import pytest

from lab import HEAD, Ssh
from local_cluster import wait_until
from scripted import PYTHON_ENV, script

FRAMES = """
    import pathlib, time
    for step in job.supersteps(600):
        if step.number < 3:
            pathlib.Path("results").mkdir(exist_ok=True)
            pathlib.Path(f"results/frame-{step.number}-{job.rank}").write_text("whole")
        if not pathlib.Path("../shared/gate").exists():
            time.sleep(0.2)
"""
WHOLE = {f"frame-{step}-{rank}": "whole" for step in range(3) for rank in range(3)}
COLLECT = "--collect results"


@pytest.fixture
def host_letters():
    return "abcdef"


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job):
    def start(options, hosts="abc", body=FRAMES):
        (lab.work / "hosts").write_text("\n".join(hosts) + "\n")
        words = ["--shape", "3", *options.split(), "--hosts", "hosts", "--ssh", ssh.command]
        command, job = script(lab.shared, body), lab.work / "job"
        return start_job(words, *command, directory=job, env=PYTHON_ENV, prefix=lab.on(HEAD))

    return start


def frames_in(folder):
    return {path.name: path.read_text() for path in folder.glob("results/frame-*")}


def stop(job):
    job.wait_for_superstep(5)
    job.launcher.terminate()
    assert job.finish().status == 75


def finish(lab, job):
    (lab.shared / "gate").touch()
    return job.finish()


def test_files_that_a_power_cut_has_emptied_replace_no_copy(lab, ssh, launch):
    job = launch(f"{COLLECT} --spares 1 --save-every job=5", "abcd")
    job.wait_for(lambda status: status["job_save"] >= 5)
    wait_until(lambda: frames_in(lab.work) == WHOLE, "all frames")
    host = next(host for host in "cba" if frames_in(lab.disk(host)))
    lab.power_off(host)
    for frame in lab.disk(host).glob("results/frame-*"):
        os.truncate(frame, 0)
    lab.power_on(host)
    ssh.serve(host)
    wait_until(lambda: "--job-dir" in lab.run(host, "ps", "-eww", "-o", "args"), "its return")
    assert finish(lab, job).status == 0
    assert frames_in(lab.work) == WHOLE


def test_a_resume_that_mends_the_folders_name_fetches_the_earlier_files(lab, launch):
    stop(launch("--collect result"))
    assert finish(lab, launch(COLLECT)).status == 0
    assert frames_in(lab.work) == WHOLE


def test_the_hosts_of_a_run_that_did_not_collect_owe_its_files(lab, launch):
    archive = f"--archive {lab.shared}/archive"
    stop(launch(archive))
    result = finish(lab, launch(f"{archive} {COLLECT}", "def"))
    assert result.status == 1 and "may still be in results" in result.stderr
    assert finish(lab, launch(f"{archive} {COLLECT}")).status == 0
    assert frames_in(lab.work) == WHOLE


def test_files_are_fetched_from_a_disk_that_was_full_at_the_end(lab, launch):
    lab.run("b", "sh", "-ec", "mkdir results; mount -t tmpfs -o size=1m none results")
    filling = """
        if step.number == 2:
            import os
            os.system("[ $(hostname) != b ] || cat /dev/zero > results/.draft-filler")
    """
    (lab.shared / "gate").touch()
    assert launch(COLLECT, body=FRAMES + filling).finish().status == 1
    lab.run("b", "rm", "results/.draft-filler")
    assert launch(COLLECT, body=FRAMES + filling).finish().status == 0
    assert frames_in(lab.work) == WHOLE
