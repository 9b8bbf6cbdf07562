"""Carries out a plan of writes with Python's own files. See ../writing_plans.py."""

import mmap
import os
import sys
import time
from pathlib import Path

import numpy as np
import polder

_files = {}
_BUFFERING = {"buffered": -1, "lines": 1}


def open_file(way, path, mode):
    mode = mode.replace("e", "r+")
    if way in _BUFFERING:
        return open(path, mode, _BUFFERING[way])
    if way == "mapping":
        with open(path, "r+b") as file:
            return mmap.mmap(file.fileno(), 0)
    return open(path, mode + "b", 0 if way == "unbuffered" else -1)


def perform(tick, rank):
    with open(sys.argv[1]) as plan:
        acts = [line.split()[2:] for line in plan if line.startswith(f"{tick} {rank} ")]
    for act, slot, way, name, text, number in acts:
        path, file = f"out/{name}", _files.get(slot)
        filler = chr(ord("a") + os.getpid() % 26) if act == "stamp" else "."
        row = text + filler * int(number) + "\n"
        if act == "open" and file is None:
            _files[slot] = open_file(way, path, text)
        elif act in ("write", "stamp") and way == "numpy":
            np.frombuffer(row.encode(), np.uint8).tofile(file)
        elif act in ("write", "stamp"):
            file.write(row if way in _BUFFERING else row.encode())
        elif act == "seek":
            file.seek(int(number))
        elif act == "flush":
            file.flush()
        elif act == "close":
            _files.pop(slot).close()
        elif act == "rename":
            os.rename(path, f"out/{text}")
        elif act == "remove":
            Path(path).unlink(missing_ok=number == "0")
        elif act == "echo":
            assert os.system(f"/bin/echo {text} >>{path}") == 0
        elif act == "gate":
            os.write(2, f"at {name}\n".encode())
            while not os.path.exists(sys.argv[1] + name):
                time.sleep(0.01)


with polder.Job() as job:
    job.mailbox("open", "int64")
    job.input(sys.argv[4])
    os.makedirs("out", exist_ok=True)
    EPOCHS, STEPS = map(int, sys.argv[2:4])
    perform(-1, job.rank)
    for epoch in job.supersteps(EPOCHS):
        perform(epoch.number * (STEPS + 1), job.rank)
        for step in epoch.pod.supersteps(STEPS):
            perform(epoch.number * (STEPS + 1) + 1 + step.number, job.rank)
    perform(EPOCHS * (STEPS + 1), job.rank)
