"""The same command on every machine, each with its own directory."""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import time

import pytest

from local_cluster import SANITIZER, program, run, signal_processes, wait_until

PORTS_PER_AGENT = 4
LOST_TOUCH = 69


@pytest.fixture
def reserve_ports():
    """Keeps other tests off an agent's ports, as the launcher does, and returns the first."""
    with contextlib.ExitStack() as sockets:

        def reserve():
            while True:
                first = random.randrange(10000, 32000, PORTS_PER_AGENT)
                with contextlib.suppress(OSError):
                    for port in range(first, first + PORTS_PER_AGENT):
                        held = sockets.enter_context(socket.socket())
                        held.bind(("127.0.0.1", port))
                        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    return first

        yield reserve


@pytest.fixture
def start_machine(start_job, dawdler, reserve_ports, tmp_path):
    """Starts machine 0 to 4 of a job of `machines`. The first three are the --join hosts."""
    key = tmp_path / "key"
    run(program("polder"), "keygen", key)
    ports = [reserve_ports() for _ in range(5)]
    join = ",".join(f"localhost:{port}" for port in ports[:3])

    def start(number, more="", key=key, machines=3, domain=None, **how):
        job = f"--shape 6 --machines {machines} --join {join} --key {key} {more}"
        options = f"{job} --port {ports[number]} --domain {domain or f'd{number}'}"
        directory = tmp_path / f"machine{number}"
        return start_job(options, *dawdler.command, directory=directory, **how)

    return start


def finish(machines, dawdler):
    dawdler.release()
    results = [machine.finish() for machine in machines]
    assert [result.status for result in results] == [0] * len(machines)
    assert "".join(result.stdout for result in results) == f"digest {dawdler.SUPERSTEPS}\n"


def test_a_new_job_starts_short_and_seats_the_machine_that_comes_late(start_machine, dawdler):
    machines = [start_machine(number, "--cut-off-after 10", machines=4) for number in range(3)]
    machines[0].wait_for_superstep(2)
    machines.append(start_machine(3, "--cut-off-after 10", machines=4))
    machines[3].wait_for(lambda status: any(one["workers"] for one in status["machines"]), "a seat")
    finish(machines, dawdler)


def test_ctrl_c_on_one_machine_halts_all_and_they_resume(start_machine, dawdler):
    machines = [start_machine(number, "--resume-attempts 1") for number in range(3)]
    assert len(machines[2].wait_for_superstep(2)["machines"]) == 3
    machines.append(start_machine(3, "--resume-attempts 1"))
    assert machines[3].wait_for(lambda s: s["state"] == "running")["machines"][0]["pod"] is None

    os.killpg(machines[1].launcher.pid, signal.SIGINT)
    assert [machine.finish().status for machine in machines] == [75] * 4
    finish([start_machine(number) for number in range(3)], dawdler)
    assert machines[0].status()["resumed_from"] >= 2


def test_a_successor_that_finds_no_job_exits(start_machine, reserve_ports):
    successor = start_machine(0, f"--cut-off-after 1 --standby --hints localhost:{reserve_ports()}")
    result = successor.finish()
    assert result.status == 69 and "found no job to return to" in result.stderr


def test_a_halted_job_resumes_on_more_machines_and_then_on_fewer(start_machine, dawdler):
    saved = 0
    for count in (3, 5):
        machines = [start_machine(number, machines=count) for number in range(count)]
        status = machines[0].wait_for_superstep(saved + 2)
        assert len(status["machines"]) == count and (status["resumed_from"] or 0) == saved
        os.killpg(machines[0].launcher.pid, signal.SIGINT)
        assert [machine.finish().status for machine in machines] == [75] * count
        saved = machines[0].status()["saved"]
    machines = [start_machine(number, machines=4) for number in range(4)]
    assert machines[0].wait_for_superstep(saved + 2)["resumed_from"] == saved
    assert "running on 4 machines, not 5" in start_machine(4, machines=5).finish().stderr
    finish(machines, dawdler)


def test_a_wrong_key_is_refused_and_sigterm_drains(start_machine, dawdler, tmp_path):
    machines = [start_machine(number) for number in range(3)]
    machines[0].wait_for_superstep(2)
    run(program("polder"), "keygen", tmp_path / "other")
    stranger = start_machine(3, key=tmp_path / "other").finish()
    assert stranger.status == 2 and "key" in stranger.stderr.splitlines()[-1]

    machines.append(start_machine(3))
    machines[3].wait_for(lambda status: status["state"] == "running")
    leaving = machines.pop(0)
    leaving.launcher.terminate()
    assert leaving.finish().status == 0
    finish(machines, dawdler)
    assert machines[0].status()["pods"][0]["rollbacks"] == 0


def test_a_host_whose_disk_hangs_exits_with_0_at_the_finish(start_machine, dawdler, tmp_path):
    held = {
        "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
        "HELD_SYNCS_WHILE": str(tmp_path / "hung"),
        "HELD_SYNCS_OF": "/machine2/record",
    }
    machines = [start_machine(number, "--cut-off-after 5", env=held) for number in range(3)]
    machines[2].wait_for_superstep(2)
    (tmp_path / "hung").touch()
    dawdler.release()
    results = [machine.finish(120) for machine in machines]
    assert [result.status for result in results] == [0] * 3
    assert "gives up on its disk" in results[2].stderr


def test_a_start_that_cannot_write_does_not_deny_the_job_save(start_machine, tmp_path):
    def start_without_room_for_the_store(number):
        folder = tmp_path / f"machine{number}"
        (folder / "control").mkdir(parents=True, exist_ok=True)
        (folder / ".polder").touch()
        script = f'mount -t tmpfs -o ro none {folder}/control && exec "$@"'
        prefix = [*"unshare --map-root-user --mount sh -c".split(), script, "-"]
        return start_machine(number, prefix=prefix)

    machines = [start_machine(number) for number in range(3)]
    machines[0].wait_for_superstep(2)
    assert start_without_room_for_the_store(3).finish().status == LOST_TOUCH
    os.killpg(machines[0].launcher.pid, signal.SIGINT)
    assert [machine.finish().status for machine in machines] == [75] * 3
    saved = machines[0].status()["saved"]

    member = start_without_room_for_the_store(0)
    result = member.finish()
    assert result.status == 75 and f"job save at superstep {saved}" in result.stderr
    assert member.status()["saved"] == saved


def test_a_machine_that_cannot_report_does_not_say_running_for_ever(start_machine, dawdler):
    machines = [start_machine(number) for number in range(3)]
    machines[2].wait_for(lambda status: status["state"] == "running" and status["saved_in_memory"])
    agent = machines[2].launcher
    agent.send_signal(signal.SIGSTOP)
    finish(machines[:2], dawdler)
    wait_until(lambda: machines[2].status()["state"] == "unknown", "the doubt", seconds=90)
    assert not machines[2].status()["pods"][0]["protected"]
    machines[2].kill()


def test_a_drain_does_not_take_a_crash_for_a_departure(start_machine):
    machine = [start_machine(number) for number in range(3)][2]
    machine.wait_for_superstep(2)
    agent = machine.launcher
    agent.send_signal(signal.SIGSTOP)
    command = [program("polder"), "drain", "--dir", machine.directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
        wait_until(lambda: is_pending(agent.pid, signal.SIGTERM), "the drain has been asked for")
        agent.kill()
        assert "was lost" in drain.communicate()[1] and drain.returncode == LOST_TOUCH


def test_a_drain_does_not_take_a_lost_folder_for_a_departure(start_job, dawdler):
    job = start_job("--shape 3 --local 3 --spares 1 --dead-after 5", *dawdler.command)
    victim = next(m for m in job.wait_for_superstep(2)["machines"] if m["pod"] == 0)
    os.kill(victim["pid"], signal.SIGSTOP)
    command = [program("polder"), "drain", "--dir", job.directory, os.path.basename(victim["dir"])]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
        wait_until(lambda: is_pending(victim["pid"], signal.SIGTERM), "the request")
        drain.send_signal(signal.SIGSTOP)
        job.signal_machine(victim)
        shutil.rmtree(victim["dir"], ignore_errors=True)
        drain.send_signal(signal.SIGCONT)
        assert "has left" not in drain.communicate()[1] and drain.returncode == LOST_TOUCH


def is_pending(pid, number):
    with open(f"/proc/{pid}/status") as status:
        mask = next(line for line in status if line.startswith("ShdPnd")).split()[1]
    return int(mask, 16) >> (number - 1) & 1


def test_a_slow_machine_gives_its_ranks_to_a_spare_and_stands_by(start_machine, dawdler):
    slow = {"LD_PRELOAD": f"{program('libslow_cores.so')} {SANITIZER or ''}"}
    machines = [start_machine(number, machines=4) for number in range(3)]
    machines.append(start_machine(3, machines=4, env=slow))
    machines.append(start_machine(4, "--standby", machines=4))
    machines[4].wait_for(lambda status: any(m["workers"] for m in status["machines"]))
    wait_until(lambda: "returns as a spare" in machines[3].stderr, "the slow one to leave")
    machines[3].wait_for(lambda status: status["state"] == "running")
    finish(machines, dawdler)
    events = [event["kind"] for machine in machines for event in machine.events()]
    assert events.count("slow") == 1 and "rollback" not in events


def test_a_machine_that_returns_from_an_eviction_to_no_job_exits(start_machine, dawdler):
    options = "--cut-off-after 5 --save-every job=2"
    machines = [start_machine(number, options, machines=4) for number in range(4)]
    absent = machines.pop()
    known = absent.wait_for(lambda status: status["job_save"] > 0)["job_save"]
    os.killpg(absent.launcher.pid, signal.SIGSTOP)
    machines[0].wait_for(lambda status: status["pods"][0]["rollbacks"] > 0)
    os.killpg(machines[0].launcher.pid, signal.SIGINT)
    assert [machine.finish().status for machine in machines] == [75] * 3

    os.killpg(absent.launcher.pid, signal.SIGCONT)
    result = absent.finish()
    # The news of the stop may have waited in its sockets.
    assert result.status == (75 if "asked to stop" in result.stderr else LOST_TOUCH)
    assert known <= absent.status()["job_save"] <= machines[0].status()["job_save"]


def test_survivors_resume_by_themselves(start_machine, dawdler):
    options = "--resume-attempts 3 --cut-off-after 5 --save-every job=2"
    machines = [start_machine(number, options) for number in range(3)]
    machines[0].wait_for(lambda status: status["job_save"] > 0)
    for machine in machines[1:]:
        machine.kill()
    wait_until(lambda: "Resuming" in machines[0].stderr, "the survivor to halt")
    finish([machines[0], start_machine(1, options), start_machine(2, options)], dawdler)
    assert machines[0].status()["resumed_from"] > 0


@pytest.mark.parametrize("attempts", [0, 1])
def test_a_spare_that_misses_the_end_claims_nothing_and_exits(start_machine, dawdler, attempts):
    options = f"--cut-off-after 4 --save-every job=2 --resume-attempts {attempts}"
    machines = [start_machine(number, options) for number in range(3)]
    machines[0].wait_for(lambda status: status["job_save"] > 0)
    spare = start_machine(3, options)
    spare.wait_for(lambda status: status["job_save"] > 0)
    seated = [pid for machine in machines for pid in machine.processes()]
    signal_processes(seated, signal.SIGSTOP)  # or the last to die would give the spare a seat
    for machine in machines:
        machine.kill()
    result = spare.finish()
    assert result.status == LOST_TOUCH and "superstep" not in result.stderr.splitlines()[-1]
    assert result.stderr.count("Resuming") == attempts
    assert spare.status()["state"] == "unknown"


def test_sigterm_to_every_agent_saves_and_halts(start_machine, dawdler):
    machines = [start_machine(number, "--cut-off-after 5") for number in range(3)]
    reached = machines[0].wait_for_superstep(2)["superstep"]
    with machines[0].held():  # so that no move is made before all have the signal
        for machine in machines:
            machine.launcher.terminate()
        time.sleep(1)
    assert [machine.finish().status for machine in machines] == [75] * 3
    finish([start_machine(number) for number in range(3)], dawdler)
    assert machines[0].status()["resumed_from"] > reached


def test_sigterm_before_a_run_does_not_say_that_the_job_goes_on(start_machine):
    machine = start_machine(0)
    machine.wait_for(lambda status: status["state"] == "starting")
    machine.launcher.terminate()
    assert machine.finish().status == LOST_TOUCH


def stop_on(machine):
    return run(program("polder"), "stop", "--dir", machine.directory).status


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_a_host_that_has_left_does_not_say_that_the_job_has_halted(start_machine, end):
    machines = [start_machine(number) for number in range(3)]
    machines[0].wait_for_superstep(2)
    start_machine(3).wait_for(lambda status: status["state"] == "running")
    machines[2].launcher.send_signal(end)
    assert machines[2].finish().status == (0 if end == signal.SIGTERM else -end)
    assert machines[2].status()["state"] == "unknown"
    assert stop_on(machines[2]) == LOST_TOUCH
    assert stop_on(machines[0]) == 0


def test_a_stop_on_a_host_that_has_found_no_run_does_not_pass_for_the_jobs(start_machine):
    machine = start_machine(0)
    machine.wait_for(lambda status: status["machines"])
    assert stop_on(machine) == LOST_TOUCH


def test_a_pod_takes_back_a_third_domain(start_machine, dawdler):
    machines = [start_machine(number) for number in range(3)]
    machines[0].wait_for_superstep(2)

    def seat(number, domain):
        machines.append(start_machine(number, domain=domain))
        machines[-1].wait_for(lambda status: any(m["workers"] for m in status["machines"]))
        machines[-1].wait_for(lambda status: status["pods"] and status["pods"][0]["protected"])

    machines.pop().kill()
    seat(3, "d0")
    seat(4, "d2")
    wait_until(lambda: any("as a spare" in one.stderr for one in machines), "one to leave")
    for machine in machines:
        machine.wait_for(lambda status: status["state"] == "running")
    finish(machines, dawdler)
