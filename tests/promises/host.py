"""Logs this host's load, and how late it wakes a sleeper on each core, until its input closes.

A stall of the job that shows here too was the host's. It is a process of its own, so that the
driver's threads cannot delay it.
"""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

NAP_SECONDS = 0.04
NOTABLE_SECONDS = 0.05


def log(**entry: float) -> None:
    os.write(1, (json.dumps({"time": time.time(), **entry}) + "\n").encode())


def watch_core(core: int) -> None:
    os.sched_setaffinity(0, [core])
    last = time.monotonic()
    while True:
        time.sleep(NAP_SECONDS)
        before, last = last, time.monotonic()
        if (late := last - before - NAP_SECONDS) > NOTABLE_SECONDS:
            log(core=core, late=round(late, 3))


def watch_load() -> None:
    while True:
        load, _, _, tasks, _ = Path("/proc/loadavg").read_text().split()
        log(load=float(load), runnable=int(tasks.split("/")[0]))
        time.sleep(0.5)


@contextlib.contextmanager
def watched(path: Path) -> Iterator[None]:
    with path.open("a") as file:
        with subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, stdout=file):
            yield


def summary(path: Path) -> str:
    entries = [json.loads(line) for line in path.read_text().splitlines()]
    load, late = (max((e.get(key, 0) for e in entries), default=0) for key in ("load", "late"))
    return f"host: load up to {load}, a sleeper woke up to {late} s late"


if __name__ == "__main__":
    threading.Thread(target=watch_load, daemon=True).start()
    for number in os.sched_getaffinity(0):
        threading.Thread(target=watch_core, args=(number,), daemon=True).start()
    sys.stdin.read()
