"""Runs a small Python program calmly and through one fault, and compares its files, lines and status.

A program calls `gate()` in a superstep a little after the save at superstep 20. The fault comes while all wait there.
A drain or a stop needs boundaries, so for those the gate opens, and the later supersteps are slow until it is over.
"""
import hashlib
import textwrap

import os
import signal
import time

from rig import CONTROL, Job, PYTHON, WORK, broken, bug, crash, right, send

os.environ["OMP_NUM_THREADS"] = "1"
FLAGS = "--shape 2x3 --local 6 --spares 1 --dead-after 10 --save-every job=20 --save-every pod=20"
PRELUDE = """\
import glob, os, shutil, subprocess, sys, tempfile, time
from pathlib import Path
import numpy as np
import polder, polder.zarr

def reach(name):  # these three only take time
    Path("{home}/" + name).touch()

def hold(name):
    while not os.path.exists("{home}/" + name):
        time.sleep(0.01)

def gate(step, at=26):
    if step.number == at:
        reach(f"arrived{{step.rank}}")
        hold("go")
    if step.number > at and not os.path.exists("{home}/hurry"):
        time.sleep(0.5)

"""


def await_true(what, test, job, limit=90):
    deadline = time.monotonic() + limit
    while not test():
        if time.monotonic() > deadline or not job.running():
            broken(f"never saw {what}: {job.err[-900:]}")
        time.sleep(0.03)


def start(name, text, flags=FLAGS):
    home = WORK / name
    (home / "out").mkdir(parents=True, exist_ok=True)
    if not (home / "program.py").exists():
        (home / "program.py").write_text(PRELUDE.format(home=home) + textwrap.dedent(text))
    return home, Job(name + "/job", flags, [PYTHON, home / "program.py"], cwd=home / "out")


def machine_of(status, rank):
    return next(m for m in status["machines"] if any(w["rank"] == rank for w in m["workers"]))


def outcome(home, job, before=""):
    code = job.wait(120)
    files = {}
    for path in sorted((home / "out").rglob("*")):
        if path.is_file() and not path.name.startswith(".progress"):
            data = path.read_bytes()
            files[str(path.relative_to(home / "out"))] = (
                data if len(data) < 130 else hashlib.md5(data).hexdigest()[:8]
            )
    why = job.err[job.err.find("failed") :].strip().splitlines()[:14] if code else []
    return {"status": code, "lines": before + job.out, **files}, why


def play(name, text, fault, rank, flags=FLAGS):
    home, job = start(name, text, flags)
    before = ""
    if fault:
        await_true("the gate", lambda: len(list(home.glob("arrived*"))) == 6, job)
        status = job.until(
            "a save", lambda s: (s["saved"] or 0) >= 20 and all(p["protected"] for p in s["pods"])
        )
        victim = machine_of(status, rank)
        if fault == "crash":
            crash(victim)
            while job.running() and not job.status()["pods"][victim["pod"]]["rollbacks"]:
                time.sleep(0.05)
        (home / "go").touch()
        if fault == "drain":
            send(victim["pid"], signal.SIGTERM)
            while job.running() and victim["pid"] in [m["pid"] for m in job.status()["machines"]]:
                time.sleep(0.05)
        if fault == "stop":
            if job.stop() != 75:
                broken(f"the stop did not halt the job: {job.err[-400:]}")
            before, job = job.out, start(name, text, flags)[1]
    (home / "hurry").touch()
    (home / "go").touch()
    return outcome(home, job, before)


def differs(label, calm, got, why):
    keys = [key for key in {**calm, **got} if calm.get(key) != got.get(key)]
    print(f"{label}: status {got['status']}, {len(keys)} differences", flush=True)
    for key in keys[:6]:
        print(f"    {key}: expected {calm.get(key)!r}, got {got.get(key)!r}")
    for line in why:
        if "Error" in line or "failed" in line:
            print("    | " + line[:260])
    return bool(keys)


def judge(cases):
    """`cases` maps a name to (program, [(fault, rank whose machine it hits), ...])."""
    wrong = []
    for name, (text, faults) in cases.items():
        if name not in os.environ.get("ONLY", name).split(","):
            continue
        calm, why = play(name, text, None, 0)
        if calm["status"] != 0:
            broken(f"{name} fails with no fault: {why}")
        for fault, rank in [(None, 0)] if CONTROL else faults:
            label = f"{name}-{fault}-{rank}"
            if differs(label, calm, *play(label, text, fault, rank)):
                wrong.append(label)
    if wrong:
        bug("another outcome than without a fault: " + ", ".join(wrong))
    right("files, lines and status are those of a run without a fault")
