"""What the scripts about resumes, inputs and archives share: a small model, and an operator's moves."""
import json
import os
import random
import shutil
import signal
import socket
import textwrap
import time


import rig  # noqa: F401
from rig import (
    POLDER,
    PYTHON,
    WORK,
    Job,
    broken,
    crash,
    end_own_processes,
    own_processes,
    run,
    send,
)

STEPS = 400

# Prints "STEP RATE" in each superstep, and at the end "total N", the sum of all workers' rates.
# It crawls until the file `go` exists.
MODEL = """\
import os, sys, time
import numpy as np
import polder

with polder.Job() as job:
    total = job.state("total", np.int64)
{body}
    for step in job.supersteps({steps}):
        if not os.path.exists("{go}"):
            time.sleep(0.1)
{pod_loop}        now = rate(step.number)
        if job.rank == 0:
            step.print(f"{{step.number}} {{now}}")
        step.sum(total, now + (step.get(total) if job.rank == 0 else 0))
    if job.rank == 0:
        job.print(f"total {{job.get(total)}}")
"""


def write(name, content):
    """Replaces a file whole, by rename."""
    path = WORK / name
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name(path.name + ".new")
    draft.write_bytes(content if isinstance(content, bytes) else str(content).encode())
    draft.rename(path)
    return path


def switch(link, target):
    """As `ln -sfn TARGET LINK`."""
    draft = WORK / f"{link}.new"
    draft.symlink_to(target)
    draft.rename(WORK / link)


def model(body="rate = lambda step: 1", *arguments, name="model.py", pod_loop=False):
    """The command of a model. `body` runs before its loop, and defines `rate(step)`."""
    inner = "        for _ in step.pod.supersteps(2):\n            pass\n" if pod_loop else ""
    write(
        name,
        MODEL.format(
            body=textwrap.indent(textwrap.dedent(body), "    "),
            steps=STEPS,
            go=WORK / "go",
            pod_loop=inner,
        ),
    )
    return [PYTHON, name, *arguments]


def let_finish():
    (WORK / "go").touch()


def finish(job, limit=100):
    let_finish()
    code = job.wait(limit)
    if code is None:
        broken(f"the job did not end: {job.err[-400:]}")
    return code


def rates(*jobs):
    """The rate that was printed for each superstep, in the order printed."""
    lines = [line.split() for job in jobs for line in job.out.splitlines()]
    return [(int(step), int(rate)) for step, rate in lines if step.isdigit()]


def total(job):
    lines = [line for line in job.out.splitlines() if line.startswith("total ")]
    return int(lines[-1].split()[1]) if lines else None


def spans(printed):
    """As in "0-19: 1, 20-399: 2"."""
    found = []
    for step, rate in printed:
        if found and found[-1][2] == rate and found[-1][1] + 1 == step:
            found[-1][1] = step
        else:
            found.append([step, step, rate])
    return ", ".join(f"{first}-{last}: {rate}" for first, last, rate in found)


def await_true(what, test, limit=60):
    deadline = time.monotonic() + limit
    while not (value := test()):
        if time.monotonic() > deadline:
            broken(f"never saw {what}")
        time.sleep(0.03)
    return value


def await_line(job, step):
    """Waits until the job has printed that superstep, and returns whether it has."""

    def has_printed():
        return any(at >= step for at, _ in rates(job))

    await_true(f"superstep {step}", lambda: has_printed() or not job.running())
    return has_printed()


def last_words(job):
    return (job.err.strip().splitlines() or [""])[-1][:300]


def stop(job):
    """Stops the job, and returns its job save."""
    if job.stop() != 75:
        broken(f"the stop did not halt the job: {job.err[-400:]}")
    return job.status()["saved"]


def power_cut():
    """Ends all of the script's processes at one moment."""
    for pid in own_processes():
        send(pid, signal.SIGSTOP)
    end_own_processes()


def members(status, pod):
    return [machine for machine in status["machines"] if machine["pod"] == pod]


def lose_a_machine(job, pod):
    """Crashes the last machine of a pod, and waits until the pod has rolled back or the job has ended."""
    before = job.status()
    crash(members(before, pod)[-1])

    def has_recovered():
        if not job.running():
            return True
        now = job.status()
        return (
            now["pods"][pod]["rollbacks"] > before["pods"][pod]["rollbacks"]
            and now["superstep"] > before["superstep"] + 3
        )

    await_true("the rollback", has_recovered)


def halt_for_lack_of_a_spare(job, pod=1):
    """Crashes two machines of a pod, one after the other. Needs --no-respawn and a short --cut-off-after."""
    status = job.steady()
    others = [machine for machine in members(status, pod)]
    crash(others[2])
    job.until(
        "the pod on two machines",
        lambda s: len(members(s, pod)) == 2
        and s["pods"][pod]["rollbacks"]
        and s["pods"][pod]["protected"]
        and s["superstep"] > status["superstep"] + 2,
    )
    crash(others[1])


def wipe(name):
    shutil.rmtree(WORK / name)


def saves_in(name):
    return sorted(path.name for path in (WORK / name).rglob("job-*"))


class Cluster:
    """Machines of the --join form, on loopback."""

    def __init__(self, count=3):
        self._held = []
        self.ports = [self._reserve() for _ in range(count)]
        self.key = WORK / f"key-{self.ports[0]}"
        run(POLDER, "keygen", self.key)

    def _reserve(self):
        while True:
            first = random.randrange(10000, 32000, 4)
            try:
                for port in range(first, first + 4):
                    self._held.append(socket.socket())
                    self._held[-1].bind(("127.0.0.1", port))
                    self._held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                return first
            except OSError:
                continue

    def start(self, number, flags, program, folder="host"):
        join = ",".join(f"127.0.0.1:{port}" for port in self.ports[:3])
        return Job(
            f"{folder}{number}",
            (
                f"{flags} --join {join} --key {self.key} --address 127.0.0.1 "
                f"--port {self.ports[number]} --domain d{number}"
            ),
            program,
            start_new_session=True,
        )


def reported_save(job):
    """The newest job save that the job's events name."""
    events = [json.loads(line) for line in (job.dir / "events.jsonl").read_text().splitlines()]
    return max((event["superstep"] for event in events if event["kind"] == "job_save"), default=0)


def slow_disk(**rates_in_bytes):
    """An environment in which saves are read at READ_RATE and written at WRITE_RATE."""
    library = WORK / "slow_disk.so"
    done = run(
        "cc",
        "-O2",
        "-shared",
        "-fPIC",
        os.path.dirname(__file__) + "/ops_slow_disk.c",
        "-o",
        library,
        "-ldl",
    )
    if done.returncode:
        broken(done.stderr[-400:])
    return (
        os.environ
        | {"LD_PRELOAD": str(library)}
        | {name: str(rate) for name, rate in rates_in_bytes.items()}
    )


def with_state(workers, mebibytes):
    """A model's body that gives each worker so much state."""
    return (
        f"cells = job.array('cells', {workers * mebibytes << 17}, np.float64,"
        " access=polder.Access.CLOSED)\nfor step in job.once():\n    step.overwrite(cells)[...] ="
        f" np.random.default_rng(job.rank).random({mebibytes << 17})\nrate = lambda step: 1"
    )
