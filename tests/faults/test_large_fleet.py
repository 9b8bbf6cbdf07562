"""A small job that looks its pods up as a large fleet does, with the real agent and store."""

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
