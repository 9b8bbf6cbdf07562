"""What the scripts about the C++, C and Python interfaces share: small programs, and runs with a fault."""
import textwrap
import time


import rig  # noqa: F401
from rig import PYTHON, WORK, Job, broken, build, crash

# `crawl` and `hold` only take time, so the programs stay deterministic.
PRELUDE = """\
import os, sys, time
import numpy as np
import polder

def crawl():
    "Slows a superstep until the file `go` exists."
    if not os.path.exists("{work}/go"):
        time.sleep(0.05)

def hold(name):
    "Stands still until the file `name` exists, and says so in `name.awaited`."
    open("{work}/" + name + ".awaited", "w").close()
    while not os.path.exists("{work}/" + name):
        time.sleep(0.01)

"""


def python(text, name="program.py"):
    """The command of a Python program."""
    (WORK / name).write_text(PRELUDE.format(work=WORK) + textwrap.dedent(text))
    return [PYTHON, name]


def cpp(text, *flags, name="program.cpp"):
    """The command of a C++ program."""
    (WORK / name).write_text(textwrap.dedent(text))
    return [build(WORK / name, *flags)]


def release(name="go"):
    (WORK / name).touch()


def await_true(what, test, limit=60):
    deadline = time.monotonic() + limit
    while not (value := test()):
        if time.monotonic() > deadline:
            broken(f"never saw {what}")
        time.sleep(0.02)
    return value


def finish(job, limit=100):
    release()
    code = job.wait(limit)
    if code is None:
        broken(f"the job did not end: {job.err[-400:]}")
    return code


_count = 0


def run_job(flags, program):
    """Runs a job to its end. Returns it, with its exit status as `code`."""
    global _count
    _count += 1
    job = Job(f"job{_count}", flags, program)
    job.code = finish(job)
    return job


def lose(job, *ranks):
    """Crashes the machines of these ranks at one moment, and waits until their pods have rolled back."""
    before = job.status()
    lost = [m for m in before["machines"] if any(w["rank"] in ranks for w in m["workers"])]
    for machine in lost:
        crash(machine)

    def has_rolled_back():
        pods = job.status().get("pods")
        return pods and all(
            pods[m["pod"]]["rollbacks"] > before["pods"][m["pod"]]["rollbacks"] for m in lost
        )

    await_true("a rollback", lambda: not job.running() or has_rolled_back())


def saved(job, superstep):
    """Waits until that superstep of the job is saved, and all pods are protected."""
    return job.until(
        f"a save of superstep {superstep}",
        lambda s: (s["saved_in_memory"] or 0) >= superstep
        and all(p["protected"] for p in s["pods"]),
    )


def complaint(job):
    """The job's last words of failure."""
    lines = [
        line
        for line in job.err.splitlines()
        if line.strip() and " in memory and " not in line and "budget:" not in line
    ]
    return " | ".join(lines[-2:])[-300:]


def is_refusal(job, code):
    """Whether the job failed with a message, as it does at a misuse."""
    return code == 1 and "rank " in job.err
