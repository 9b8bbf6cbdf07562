"""4,096 workers in 64 pods, on one host. It takes all of a large host, so it needs `--crowd`."""

import os
import time
from pathlib import Path

import pytest

from faults.injuries import members, rollbacks, vanish, wait_until_protected
from local_cluster import program, run

PODS = 64
FLOOD = ("--synthetic", "wet", "--cells", 512, "--steps", 200, "--exchange-every", 10)


def pods_with_a_save(job):
    return {event["pod"] for event in job.events() if event["kind"] == "save"}


def last_start(machines):
    """When the last of these agents' processes was made, in Unix seconds."""
    stats = (Path(f"/proc/{machine['pid']}/stat").read_text() for machine in machines)
    ticks = max(int(stat.rpartition(")")[2].split()[19]) for stat in stats)
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age


def test_a_forecast_survives_a_crash_in_each_of_64_pods(request, start_job, record_figure):
    if not request.config.getoption("--crowd"):
        pytest.skip("needs --crowd")
    digest = run(program("polder-flood-serial"), *FLOOD).digest
    # Without new spares, most pods go on with two machines, and none restarts to hand ranks back.
    options = f"--shape {PODS}x64 --local 192 --spares 4 --no-respawn --save-every pod=20"
    job = start_job(options, program("polder-flood"), *FLOOD)
    status = job.wait_for_superstep(1)
    start_up = time.time() - last_start(status["machines"])
    record_figure("seconds from the last agent's start to the first job superstep's end", start_up)

    status = wait_until_protected(job, also=lambda _: len(pods_with_a_save(job)) == PODS)
    # Leaders, the root among them, and both of the other places.
    victims = [members(status, pod)[pod % 3] for pod in range(PODS)]
    vanish(victims)
    crashed = time.time()
    wait_until_protected(job, without=victims)
    record_figure("seconds from the crashes until all are protected", time.time() - crashed)

    assert job.finish().digest == digest
    faults = sorted(event["text"] for event in job.events() if event["kind"] == "fault")
    assert faults == sorted(f"lost {victim['id']}" for victim in victims)
    assert min(rollbacks(job.status())) >= 1
    assert all(event["superstep"] > 0 for event in job.events() if event["kind"] == "rollback")
