"""Gives the runs on one host a slow or lossy network: loopback in a namespace of their own."""

import contextlib
import ctypes
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .runs import Run, UsageError
from .schedule import WEATHERS

DELAY_LINE = "bench-delay-line"
CLONE_NEWNET = 0x40000000


def is_shaped(run: Run) -> bool:
    return bool(run.round_trip_us or WEATHERS[run.faults].loss_percent)


def enter_namespace() -> None:
    """Call it before any thread starts, since only later threads and children follow."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise UsageError("lossy and round_trip_us need a network namespace, so run this as root")
    subprocess.check_call(["ip", "link", "set", "lo", "up"])


@contextlib.contextmanager
def shaping(run: Run, programs: Path) -> Iterator[None]:
    weather = WEATHERS[run.faults]
    command = ["nice", "-n", "-20", str(programs / DELAY_LINE), f"--seed={run.seed}"]
    command += [f"--round-trip-ms={run.round_trip_us / 1000}", f"--jitter-ms={weather.jitter_ms}"]
    command += [f"--loss-percent={weather.loss_percent}"]
    rule = ["INPUT", "--jump", "NFQUEUE"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as line, contextlib.ExitStack() as undo:
        undo.callback(line.kill)
        if not (line.stdout and line.stdout.readline()):
            raise UsageError(f"{DELAY_LINE} did not start")
        subprocess.check_call(["iptables", "--append", *rule])
        undo.callback(subprocess.check_call, ["iptables", "--delete", *rule])
        yield
