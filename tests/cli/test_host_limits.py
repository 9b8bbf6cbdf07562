"""Limits and programs that other people's hosts have."""

import os
import shutil
import signal
import subprocess
import time

import pytest

from faults.injuries import crash, members, rollbacks, spares, wait_until_protected
from local_cluster import SANITIZER, program, wait_until

REFUSED = 2
COMMAND = [program("chatter"), 3, 1, 1]


def under(limit):
    return ["bash", "-c", f'ulimit {limit} && exec "$@"', "-"]


@pytest.mark.skipif(SANITIZER is not None, reason="sanitizers reserve terabytes")
@pytest.mark.parametrize("limit", ["-v 256000000", "-v 8000000", "-f 200000"])
def test_a_small_job_runs_within_a_limit(start_job, limit):
    result = start_job("--shape 2x3 --local 6", *COMMAND, prefix=under(limit)).finish()
    assert (result.status, result.stdout) == (0, "0 x\n1 x\n2 x\n"), result.stderr


def test_a_limit_that_is_too_low_is_named(start_job):
    large = [program("chatter"), 1, 1000, 20_000]
    result = start_job("--shape 2", *large, prefix=under("-f 8000")).finish()
    assert result.status == 1 and "ulimit -f" in result.stderr.splitlines()[-1]


@pytest.fixture
def with_etcd(tmp_path):
    """The environment in which etcd is this shell script."""

    def environment(body):
        path = tmp_path / "bin/etcd"
        path.parent.mkdir()
        path.write_text(f"#!/bin/sh\n{body}\n")
        path.chmod(0o755)
        return {"PATH": f"{path.parent}:{os.environ['PATH']}"}

    return environment


def test_an_old_etcd_is_refused(start_job, with_etcd):
    env = with_etcd("echo 'etcd Version: 3.4.16'")
    result = start_job("--shape 3 --local 3", *COMMAND, env=env).finish()
    assert result.status == REFUSED and "is etcd 3.4.16, and Polder needs 3.4.20" in result.stderr


def test_a_new_etcd_gets_its_own_flags_and_its_complaint_is_shown(start_job, with_etcd):
    body = (
        f"""[ $1 = --version ] && echo 'etcd Version: 3.7.0' || exec {shutil.which("etcd")} "$@" """
    )
    result = start_job("--shape 3 --local 3", *COMMAND, env=with_etcd(body)).finish()
    assert result.status == REFUSED
    assert "not defined: -watch-progress-notify-interval" in result.stderr.splitlines()[-1]


def test_a_keeper_that_cannot_start_is_passed_over(start_job, with_etcd, tmp_path):
    full = tmp_path / "full"
    body = (
        f'case "$*" in *"--data-dir=$(/bin/cat {full})/control/"*)\n'
        "  echo no space left on device >&2; exit 1;; esac\n"
        f'exec {shutil.which("etcd")} "$@"'
    )
    full.write_text("nowhere")
    options = "--shape 2x3 --local 6 --spares 1 --no-respawn"
    job = start_job(options, program("mixer"), tmp_path, env=with_etcd(body))
    status = wait_until_protected(job, also=spares)
    full.write_text(spares(status)[0]["dir"])
    crash(lost := members(status, 0)[2:])
    status = wait_until_protected(job, without=lost)
    assert [machine["pod"] for machine in status["machines"] if machine["keeper"]].count(1) == 3
    (said,) = [event["text"] for event in job.events() if event["kind"] == "unfit"]
    assert "It needs room" in said and said in job.stderr

    crash([members(status, pod)[1] for pod in (0, 1)])
    status = job.wait_for(lambda now: rollbacks(now) == [2, 1])
    job.wait_for_superstep(status["superstep"] + 10)


def test_evicted_keepers_keep_the_store_until_others_can(start_job, with_etcd, tmp_path):
    slow = tmp_path / "slow"
    body = f'while [ -e {slow} ]; do /bin/sleep 0.1; done\nexec {shutil.which("etcd")} "$@"'
    options = "--shape 2x4 --local 8 --spares 2"
    job = start_job(options, program("mixer"), tmp_path, env=with_etcd(body))
    status = wait_until_protected(job, also=lambda now: len(spares(now)) == 2)
    stalled = [machine for machine in members(status, 0) if machine["keeper"]][1:]
    slow.touch()
    for evictions, keeper in enumerate(stalled, 1):
        os.kill(keeper["pid"], signal.SIGSTOP)
        job.wait_for(lambda now: rollbacks(now)[0] >= evictions, "an eviction")
    for keeper in stalled:
        os.kill(keeper["pid"], signal.SIGCONT)
    time.sleep(12)  # longer than a keeper stays that the store can do without
    slow.unlink()
    status = wait_until_protected(job, without=stalled)
    crash(lost := members(status, 1)[:1])
    wait_until_protected(job, without=lost)


def test_a_spare_replaces_a_keeper_that_cannot_start_in_one_pod_of_three(
    start_job, with_etcd, tmp_path
):
    full = tmp_path / "full"
    full.touch()
    body = (
        "for word; do case $word in --data-dir=*) disk=${word%/control/*};; esac; done\n"
        'case "$*" in *--initial-cluster-state=existing*)\n'
        f'  [ -s {full} ] || echo "$disk" > {full}\n'
        f'  [ "$disk" != "$(/bin/cat {full})" ] || {{ echo no space left >&2; exit 1; }};;\n'
        f'esac\nexec {shutil.which("etcd")} "$@"'
    )
    options = "--shape 3 --local 3 --spares 2 --no-respawn"
    job = start_job(options, program("mixer"), tmp_path, env=with_etcd(body))
    status = wait_until_protected(job, also=lambda now: len(spares(now)) == 2)
    crash(members(status, 0)[2:])
    wait_until(lambda: "unfit" in [event["kind"] for event in job.events()], "the verdict")
    wait_until(lambda: job.status()["pods"][0]["protected"], "another keeper", 20)
    status = job.status()
    assert rollbacks(status) == [1]
    crash(members(status, 0)[:1])
    status = job.wait_for(lambda now: rollbacks(now) == [2])
    job.wait_for_superstep(status["superstep"] + 10)


def test_a_disk_that_is_too_small_for_etcd_is_named(start_job, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("mounting a small disk takes root")
    disk = tmp_path / "small"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", disk], check=True)
    try:
        result = start_job("--shape 3 --local 3", *COMMAND, directory=disk).finish()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
    assert result.status == REFUSED
    assert "no space left on device. It needs room" in result.stderr.splitlines()[-1]
