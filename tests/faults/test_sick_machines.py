"""A machine that lives and cannot do its work gives up its seats, and is kept out."""

import os
import pathlib
import resource
import signal
import time

import pytest

from faults.agents import Agents
from faults.injuries import members, polder, signal_all, wait_until_protected, wait_until_whole
from faults.mixer import Mixer
from local_cluster import signal_processes, wait_until
from mpi_programs import in_mount_namespace
from scripted import PYTHON_ENV, script


def entry_of(status, machine):
    return next((now for now in status["machines"] if now["id"] == machine["id"]), {})


def wait_until_kept_out(job, machine, injure=lambda entry: None):
    """Returns the reason."""

    def is_kept_out(status):
        injure(entry_of(status, machine))
        return entry_of(status, machine).get("kept_out")

    return entry_of(job.wait_for(is_kept_out, "its exclusion"), machine)["kept_out"]["reason"]


@pytest.mark.parametrize("pod, death", [(1, signal.SIGBUS), (0, signal.SIGKILL)])
def test_a_machine_whose_workers_keep_dying_is_kept_out(start_mixer, pod, death):
    mixer, job = start_mixer("2x3", "--no-respawn")
    sick = members(wait_until_whole(job), pod)[0]

    def kill_workers(entry):
        signal_processes([worker["pid"] for worker in entry.get("workers", [])], death)

    assert death.name in wait_until_kept_out(job, sick, kill_workers)
    assert f"{sick['id']} is kept out for " in polder("status", job).stdout
    wait_until_protected(job, without=[sick])
    mixer.finish(job, printer_lost=pod == 0)


def test_an_automatic_resume_remembers_a_sick_machine(start_mixer):
    mixer, job = start_mixer(
        "2x4", "--no-respawn --resume-attempts 3 --save-every job=10", machines=8
    )
    sick = members(wait_until_whole(job, 4, saved=10), 1)[-1]

    def kill_workers(entry):
        signal_processes([worker["pid"] for worker in entry.get("workers", [])], signal.SIGKILL)

    wait_until_kept_out(job, sick, kill_workers)
    signal_all(members(wait_until_protected(job, without=[sick]), 1), signal.SIGKILL)

    def is_placed(status):
        entry = entry_of(status, sick)
        is_new = status["resumed_from"] and entry.get("pid") != sick["pid"]
        return is_new and (entry.get("kept_out") or entry.get("workers"))

    # If its term is over by now, one dead worker is a relapse.
    kill_workers(entry_of(job.wait_for(is_placed, "the resume"), sick))
    assert "SIGKILL" in wait_until_kept_out(job, sick)
    mixer.finish(job, printer_lost=True)


def test_a_machine_that_cannot_start_a_worker_gives_up_its_seat(start_mixer):
    mixer, job = start_mixer("16", "--spares 1 --no-respawn --dead-after 10", machines=4)
    *_, other, short = members(wait_until_whole(job, 4), 0)
    limit = len(os.listdir(f"/proc/{short['pid']}/fd")) - 8
    resource.prlimit(short["pid"], resource.RLIMIT_NOFILE, (limit, limit))
    os.kill(other["workers"][0]["pid"], signal.SIGKILL)
    wait_until_protected(job, without=[short])
    mixer.finish(job)


def test_a_machine_whose_disk_fails_gives_up_its_seat(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 1 --no-respawn --save-every job=10")
    sick = members(wait_until_whole(job, saved=10), 1)[1]
    saves = pathlib.Path(sick["dir"], "saves")
    saves.rename(saves.with_name("gone"))
    saves.touch()
    assert "cannot write to its disk" in wait_until_kept_out(job, sick)
    saved = wait_until_whole(job, without=[sick])["saved"]
    wait_until_whole(job, without=[sick], saved=saved + 20)
    mixer.finish(job)


def test_two_bad_disks_in_a_pod_give_way_to_spares(start_mixer):
    mixer, job = start_mixer("1x3", "--spares 2 --no-respawn --save-every job=10 --dead-after 10")
    sick = members(wait_until_whole(job, saved=10), 0)[1:]
    with job.held():
        for machine in sick:
            saves = pathlib.Path(machine["dir"], "saves")
            saves.rename(saves.with_name("gone"))
            saves.touch()
    wait_until_whole(job, without=sick)
    mixer.finish(job)


@pytest.mark.parametrize("sick, status", [(2, 0), (3, 1)])
def test_it_takes_three_machines_to_blame_a_crash_on_the_job(start_job, tmp_path, sick, status):
    body = f"""
        import os, pathlib
        sick = pathlib.Path("{tmp_path}/sick")
        for step in job.supersteps(3):
            if job.rank == 1 and step.number == 2:
                if len(os.listdir(sick)) < {sick}:
                    (sick / str(os.getpgid(0))).touch()
                if (sick / str(os.getpgid(0))).exists():
                    os._exit(9)
    """
    (tmp_path / "sick").mkdir()
    options = "--shape 4 --local 4 --spares 2 --dead-after 10"
    assert start_job(options, *script(tmp_path, body), env=PYTHON_ENV).finish().status == status
    assert len(os.listdir(tmp_path / "sick")) == sick


def test_a_worker_that_hangs_costs_a_rollback(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 1 --hung-after 2")
    sick = members(wait_until_whole(job), 1)[1]
    os.kill(sick["workers"][0]["pid"], signal.SIGSTOP)
    assert "kept the others waiting" in wait_until_kept_out(job, sick)
    mixer.finish(job)


def test_kills_do_not_pass_for_crashes_where_memory_has_run_out(start_job, tmp_path):
    counts = tmp_path / "vmstat"
    counts.write_text("oom_kill 0\n")
    body = f"""
        import os, pathlib
        for step in job.supersteps(3):
            if step.number == 2 and job.rank == 1:
                kills = len(os.listdir("{tmp_path}/kills")) + 1
                if kills <= 3:
                    os.mkdir(f"{tmp_path}/kills/{{kills}}")
                    pathlib.Path("{counts}").write_text(f"oom_kill {{kills}}")
                    os.kill(os.getpid(), 9)
    """
    (tmp_path / "kills").mkdir()
    prefix = in_mount_namespace('mount --bind "$0" /proc/vmstat', counts)
    options = "--shape 3 --local 3 --spares 1 --dead-after 10"
    result = start_job(options, *script(tmp_path, body), env=PYTHON_ENV, prefix=prefix).finish()
    assert result.status == 0 and "lack of memory" in result.stderr


def test_a_long_superstep_is_ended_only_once(start_job, tmp_path):
    body = f"""
        import pathlib, time
        tries = pathlib.Path("{tmp_path}/tries")
        for step in job.supersteps(4):
            if step.number == 2 and job.rank == 1:
                if not tries.exists():
                    tries.touch()
                    time.sleep(1000)
                time.sleep(1.5 * (time.time() - tries.stat().st_mtime))
    """
    options = "--shape 3 --local 3 --hung-after 1"
    job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
    assert job.finish(180).status == 0
    assert job.stderr.count("kept the others waiting") == 1


@pytest.mark.long
@pytest.mark.parametrize("seats, victim", [(4, 3), pytest.param(3, 1, id="a keeper")])
def test_a_machine_that_stalls_again_and_again_gives_way_to_a_spare(
    start_job, tmp_path, record_figure, seats, victim
):
    mixer = Mixer(tmp_path / "mixer", str(seats))
    options = f"--shape {seats} --machines {seats} --dead-after 5"
    agents = Agents(start_job, tmp_path, options, mixer.command)
    agents.start(range(4))
    agents.up[0].wait_for_superstep(5)
    agents.start(range(4, seats + 1))

    def stall() -> dict:
        agents.signal(victim, signal.SIGSTOP)
        time.sleep(0.5)
        agents.signal(victim, signal.SIGCONT)
        time.sleep(0.3)
        return agents.own_entry(victim).get("kept_out")

    began = time.monotonic()
    assert f"h{victim}" in wait_until(stall, "its exclusion")["reason"]
    record_figure("seconds until it is kept out", time.monotonic() - began)
    mixer.finish(agents.up[0])
