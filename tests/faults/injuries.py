"""Faults from outside a `--local` job, and what its status says of them."""

import contextlib
import os
import shutil
import signal
import time

from local_cluster import program, run

HALTED = 75


def polder(command, job, *words):
    return run(program("polder"), command, "--dir", job.directory, *words)


def members(status, pod):
    """A pod's machines in the order of their ranks, so its leader is first."""
    found = [m for m in status["machines"] if m["pod"] == pod and m["workers"]]
    return sorted(found, key=lambda machine: machine["workers"][0]["rank"])


def spares(status):
    return [machine for machine in status["machines"] if machine["pod"] is None]


def rollbacks(status):
    return [pod["rollbacks"] for pod in status["pods"]]


def worker_pids(status, pod):
    return [worker["pid"] for machine in members(status, pod) for worker in machine["workers"]]


def wait_until_protected(job, without=(), also=lambda status: True):
    """Waits until the job says that it can take a crash in every pod, `without` these machines."""
    lost = {machine["pid"] for machine in without}

    def is_protected(status):
        return (
            status["state"] == "running"
            and all(pod["protected"] and members(status, pod["id"]) for pod in status["pods"])
            and all(m["workers"] for m in status["machines"] if m["pod"] is not None)
            and not any(m["pid"] in lost and m["pod"] is not None for m in status["machines"])
            and also(status)
        )

    return job.wait_for(is_protected, "every pod to be protected")


def wait_until_whole(job, machines_in_pod=3, without=(), saved=0):
    """The same, with no machine filling two seats, and a job save at `saved` or later."""
    return wait_until_protected(
        job,
        without,
        lambda status: status["saved"] >= saved
        and all(len(members(status, pod["id"])) == machines_in_pod for pod in status["pods"]),
    )


def signal_all(machines, number):
    for machine in machines:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(machine["pid"], number)


def wipe(machines):
    for machine in machines:
        shutil.rmtree(machine["dir"], ignore_errors=True)


def crash(machines):
    """The processes die, which closes their connections, and the disks are lost."""
    signal_all(machines, signal.SIGKILL)
    wipe(machines)


def vanish(machines):
    """As in a loss of power, the machines fall silent and close no connection."""
    signal_all(machines, signal.SIGSTOP)
    wipe(machines)


def pause(machines, seconds):
    signal_all(machines, signal.SIGSTOP)
    time.sleep(seconds)
    signal_all(machines, signal.SIGCONT)


def corrupt(folder):
    """Flips a byte in the middle of each save and of the record."""
    paths = [*(folder / "saves").iterdir(), folder / "record"]
    assert len(paths) > 1
    for path in paths:
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 0xFF
        path.write_bytes(data)


def wait_for_halt(job):
    """Returns the job save that the job halts at, which it must name."""
    result = job.finish()
    status = job.status()
    assert (result.status, status["state"]) == (HALTED, "halted"), result.stderr
    assert f"at superstep {status['saved']}" in result.stderr.splitlines()[-1]
    return status["saved"]
