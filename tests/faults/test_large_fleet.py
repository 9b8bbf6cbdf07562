"""Jobs that look their pods up as a large fleet does, with the real agent and store."""

import time

import pytest

from faults.injuries import (
    crash,
    members,
    polder,
    rollbacks,
    vanish,
    wait_for_halt,
    wait_until_whole,
)

PODS = 5


def test_pods_that_are_looked_up_survive_crashes_in_all_of_them(start_mixer):
    mixer, job = start_mixer(f"{PODS}x3", f"--spares {PODS} --watched-pods 1")
    status = wait_until_whole(job)
    for lose, place in ((crash, 0), (vanish, 1)):
        lose(victims := [members(status, pod)[place] for pod in range(PODS)])
        status = wait_until_whole(job, without=victims)
    mixer.finish(job, printer_lost=True)
    assert min(rollbacks(job.status())) >= 2


def test_they_resume_from_their_job_save(start_mixer):
    mixer, job = start_mixer(f"{PODS}x3", "--watched-pods 1")
    job.wait_for_superstep(3)
    assert polder("stop", job).status == 0
    saved = wait_for_halt(job)
    again = job.again()
    mixer.finish(again, earlier=job.stdout)
    assert again.status()["resumed_from"] == saved > 3


def test_a_fleet_of_any_size_crashes_stops_resumes_and_finishes(
    request, start_mixer, record_figure
):
    pods = request.config.getoption("--fleet") // 4
    if not pods:
        pytest.skip("needs --fleet")
    began = time.monotonic()

    def reached(stage):
        record_figure(f"seconds until {stage}", time.monotonic() - began)

    mixer, job = start_mixer(f"{pods}x4", "--no-respawn", machines=4 * pods)
    job.wait_for_superstep(3)
    status = wait_until_whole(job, machines_in_pod=4)
    reached("started")

    vanish(victims := [members(status, pod)[pod % 4] for pod in range(pods)])
    status = wait_until_whole(job, machines_in_pod=3, without=victims)
    assert min(rollbacks(status)) >= 1
    crash(victims)
    reached("recovered")

    assert polder("stop", job).status == 0
    saved = wait_for_halt(job)
    reached("stopped")

    again = job.again()
    again.wait_for_superstep(saved + 1)
    reached("resumed")
    mixer.finish(again, earlier=job.stdout, printer_lost=True)
    assert again.status()["resumed_from"] == saved >= 3
    reached("finished")
