"""What `polder run --local` and the commands around it do, apart from the protocol."""

import fcntl
import json
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import PATIENCE_SECONDS, has_exited, program, run, wait_until


def polder(command, job, *words):
    return run(program("polder"), command, "--dir", job.directory, *words)


def whole(machines):
    """Pods of three. One that is down to two is `protected` too, while its spare is starting."""
    return lambda status: (
        status["state"] == "running"
        and len(status["machines"]) == machines
        and sum(m["pod"] is not None for m in status["machines"]) == 3 * len(status["pods"])
        and all(pod["protected"] for pod in status["pods"])
    )


def plain_member(status):
    return next(m for m in reversed(status["machines"]) if m["pod"] is not None)


@pytest.mark.parametrize("options", ["--shape 3", "--shape 2x2 --local 1", "--shape 2x3 --local 6"])
def test_a_job_runs_and_its_status_stays(start_job, dawdler, options):
    job = start_job(options, *dawdler.command, "said by all")
    status = job.wait_for_superstep(1)
    for machine in status["machines"]:
        assert Path(machine["dir"]) == job.directory / machine["id"]
        assert {os.getpgid(worker["pid"]) for worker in machine["workers"]} == {machine["pid"]}
    assert dawdler.finishes(job)
    assert not job.processes()
    assert job.stderr.count("said by all") == 1
    assert job.stderr.splitlines()[-1] == "polder: finished"
    status = job.status()
    assert status["state"] == "finished" and status["superstep"] >= dawdler.SUPERSTEPS
    assert status["machines"] == []


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_machine_returns_as_a_spare(start_job, dawdler, tmp_path, fault):
    trace = tmp_path / "trace.json"
    job = start_job(f"--shape 2x3 --local 6 --spares 1 --summary --trace {trace}", *dawdler.command)
    job.wait_for_superstep(2)
    victim = plain_member(job.wait_for(whole(7)))
    job.signal_machine(victim, fault)
    job.wait_for(lambda status: whole(7)(status) and status["machines"][-1]["id"] == "m7")
    if fault == signal.SIGKILL:
        wait_until(lambda: not Path(victim["dir"]).exists(), "the lost disk to be deleted")
    assert dawdler.finishes(job)
    assert not job.processes()
    assert "1 rollback held up a pod" in job.stderr
    names = {event["name"] for event in json.loads(trace.read_text())["traceEvents"]}
    assert {"detection", "replay", "fault", "%"} <= names


def test_protected_means_that_another_keeper_may_be_lost(start_job, dawdler):
    job = start_job("--shape 3 --local 3 --spares 1", *dawdler.command)
    for crashes in range(4):
        status = job.wait_for(lambda s: whole(4)(s) and s["pods"][0]["rollbacks"] == crashes)
        job.signal_machine(next(m for m in status["machines"] if m["keeper"]), signal.SIGSTOP)
    assert dawdler.finishes(job)


def test_machines_that_stay_frozen_with_their_disks_halt_the_job(start_job, dawdler):
    job = start_job("--shape 3 --local 3 --cut-off-after 5", *dawdler.command)
    for machine in job.wait_for(whole(3))["machines"][:2]:
        job.signal_machine(machine, signal.SIGSTOP)
    assert job.finish().status == 75
    assert job.status()["state"] == "halted"
    assert not job.processes()


def test_process_ids_from_another_host_get_no_signal(start_job, dawdler):
    elsewhere = [*"unshare --map-root-user --uts sh -c".split(), 'hostname far && exec "$@"', "-"]
    job = start_job("--shape 3 --local 3 --spares 1", *dawdler.command, prefix=elsewhere)
    frozen = plain_member(status := job.wait_for(whole(4)))
    job.launcher.kill()
    job.signal_machine(frozen, signal.SIGSTOP)
    dawdler.release()
    others = [machine["pid"] for machine in status["machines"] if machine != frozen]
    wait_until(lambda: all(map(has_exited, others)), "the finish")

    here = start_job("--shape 3 --local 3 --start-over", *dawdler.command, directory=job.directory)
    assert here.finish().status == 2
    assert not has_exited(frozen["pid"])
    job.kill()


@pytest.mark.parametrize("torn", [b"\0" * 9000, b'{"time":1' + b"\0" * 9], ids=["zeros", "a part"])
def test_a_resume_takes_off_what_a_power_cut_left_of_the_events(start_job, dawdler, torn):
    job = start_job("--shape 3 --local 3", *dawdler.command)
    job.wait_for_superstep(2)
    assert polder("stop", job).status == 0 and job.finish().status == 75
    before = job.events()
    with (job.directory / "events.jsonl").open("ab") as events:
        events.write(torn)
    assert dawdler.finishes(
        start_job("--shape 3 --local 3", *dawdler.command, directory=job.directory)
    )
    assert job.events()[: len(before)] == before
    assert [event["kind"] for event in job.events()].count("plan") == 2


def test_an_evicted_machine_that_wakes_becomes_a_spare(start_job, dawdler):
    job = start_job("--shape 3 --local 3 --spares 1 --no-respawn", *dawdler.command)
    victim = plain_member(job.wait_for(whole(4)))
    job.signal_machine(victim, signal.SIGSTOP)
    job.wait_for(whole(3))
    job.signal_machine(victim, signal.SIGCONT)
    status = job.wait_for(whole(4))
    assert [m["id"] for m in status["machines"] if m["pod"] is None] == [victim["id"]]
    assert dawdler.finishes(job)


def test_the_job_outlives_its_launcher(start_job, dawdler):
    job = start_job("--shape 3 --local 3", *dawdler.command)
    job.wait_for_superstep(1)
    second = start_job("--shape 3 --local 3", *dawdler.command, directory=job.directory).finish()
    assert second.status == 2 and "in use" in second.stderr
    job.launcher.kill()
    third = start_job("--shape 3 --local 3", *dawdler.command, directory=job.directory).finish()
    assert third.status == 2 and "still running" in third.stderr
    dawdler.release()
    wait_until(lambda: not job.processes(), "the job to end")
    assert job.status()["state"] == "finished"
    assert job.stdout == f"digest {dawdler.SUPERSTEPS}\n"


def test_a_worker_in_a_session_of_its_own_ends_with_the_job(start_job, dawdler):
    job = start_job("--shape 3 --local 3", "setsid", "--fork", "--wait", *dawdler.command)
    machines = job.wait_for_superstep(1)["machines"]
    with job.held():  # so that none can find out by itself
        job.launcher.kill()
        for machine in machines:
            job.signal_machine(machine)
        wait_until(lambda: not job.processes(), "the workers to end")


def test_a_resume_waits_for_agents_that_are_just_dying(start_job, dawdler):
    job = start_job("--shape 3 --local 3", *dawdler.command)
    agents = job.wait_for_superstep(1)["machines"]
    job.launcher.kill()
    job.launcher.wait()
    second = start_job("--shape 3 --local 3", *dawdler.command, directory=job.directory)
    time.sleep(0.2)  # for it to find them alive
    for agent in agents:
        job.signal_machine(agent)
    dawdler.release()
    result = second.finish()
    assert result.status == 0, result.stderr
    assert result.stdout == f"digest {dawdler.SUPERSTEPS}\n"


@pytest.mark.parametrize("machines", [1, 6])
def test_stop_saves_and_is_not_resumed_unasked(start_job, dawdler, machines):
    options = f"--shape 2x3 --local {machines} --resume-attempts 2"
    job = start_job(options, *dawdler.command)
    job.wait_for_superstep(3)
    assert polder("stop", job).status == 0
    assert job.finish().status == 75
    saved = job.status()["job_save"]
    assert saved >= 3 and f"at superstep {saved}" in job.stderr

    changed = start_job(options, *dawdler.command, "more", directory=job.directory).finish()
    assert changed.status == 2 and "arguments" in changed.stderr
    assert dawdler.finishes(start_job(options, *dawdler.command, directory=job.directory))
    assert job.status()["resumed_from"] == saved


def test_resume_attempts_survive_the_loss_of_every_machine(start_job, dawdler):
    job = start_job("--shape 3 --local 3 --save-every job=2 --resume-attempts 1", *dawdler.command)
    status = job.wait_for(lambda status: status["job_save"] > 0)
    for machine in status["machines"]:
        job.signal_machine(machine)
    assert dawdler.finishes(job)
    assert job.status()["resumed_from"] >= status["job_save"]


def test_drain_moves_ranks_without_a_rollback(start_job, dawdler):
    job = start_job("--shape 3 --local 3 --spares 1 --no-respawn", *dawdler.command)
    victim = plain_member(job.wait_for(whole(4)))
    assert polder("drain", job).status == 2
    assert polder("drain", job, victim["id"]).status == 0
    assert job.wait_for(whole(3))["pods"][0]["rollbacks"] == 0
    assert dawdler.finishes(job)


def test_status_names_a_rank_that_holds_the_job_up(start_job, dawdler):
    job = start_job("--shape 2x3 --local 6", *dawdler.command)
    machine = next(m for m in job.wait_for_superstep(1)["machines"] if m["pod"] == 1)
    worker = machine["workers"][0]
    os.kill(worker["pid"], signal.SIGSTOP)
    job.wait_for(lambda status: status["waiting_for"]["pods"] == [1])
    wait_until(lambda: "waiting for pod 1" in polder("status", job).stdout, "the same in words")
    os.kill(worker["pid"], signal.SIGCONT)
    assert dawdler.finishes(job)


def test_a_rebuilt_program_never_joins_the_old_one(start_job, dawdler, tmp_path):
    model = Path(shutil.copy(dawdler.command[0], tmp_path / "model"))
    job = start_job("--shape 3 --local 3 --spares 1", model, *dawdler.command[1:])
    job.wait_for_superstep(1)
    status = job.wait_for(whole(4))
    model.unlink()
    shutil.copy("/bin/true", model)
    job.signal_machine(status["machines"][-1])
    wait_until(lambda: "no more spares" in job.stderr, "the new spare to be refused")
    assert job.status()["state"] == "running"
    os.kill(plain_member(status)["workers"][0]["pid"], signal.SIGKILL)
    result = job.finish()
    assert result.status == 1 and "has changed since the job started" in result.stderr


def test_a_program_that_exits_early_fails_the_job(start_job):
    job = start_job("--shape 2x3 --local 6", "sh", "-c", "echo no rain data >&2; exit 3")
    result = job.finish()
    assert result.status == 1
    assert "status 3: no rain data" in result.stderr.splitlines()[-1]
    assert job.status()["state"] == "failed"
    assert not job.processes()


def test_status_can_be_followed(start_job, dawdler):
    job = start_job("--shape 2", *dawdler.command)
    job.wait_for_superstep(1)
    command = program("polder"), "status", "--dir", job.directory, "--json", "--every", "0.05"
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        assert follower.stdout
        states = (json.loads(line)["state"] for line in follower.stdout)
        assert next(states) == "running"
        assert dawdler.finishes(job)
        assert next(state for state in states if state != "running") == "finished"
    assert follower.returncode == -signal.SIGPIPE


def test_follower_that_is_killed_leaves_whole_lines(start_job, dawdler):
    job = start_job("--shape 4x3 --local 12", *dawdler.command)
    job.wait_for(whole(12))
    reading, writing = os.pipe()
    room = fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, select.PIPE_BUF)
    command = program("polder"), "status", "--dir", job.directory, "--json", "--every", "0.05"
    with open(reading, "rb") as pipe, subprocess.Popen(command, stdout=writing) as follower:
        os.close(writing)
        select.select([pipe], [], [], PATIENCE_SECONDS)
        follower.kill()
        lines = pipe.readlines()
    assert all(json.loads(line)["machines"] for line in lines)
    assert len(lines[0]) > room
