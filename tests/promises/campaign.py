"""Draws a workload and its faults from a seed, plays them on this host, and checks the records."""

import argparse
import contextlib
import ctypes
import dataclasses
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from promises import host, ripple
from promises.check import ORACLES, Checker, JobChecker, report
from promises.drive import CUTS, DISASTERS, SURVIVABLE, SWAPS, drive
from promises.forecast import Forecast, ForecastChecker
from promises.nest import Workload
from promises.record import PROGRAMS, Setup

CLONE_NEWNET = 0x40000000
SHAPES = {
    "small": ["3x4", "2x2x3", "2x6", "4x3"],
    "crowded": ["2x12", "3x8", "2x15", "2x2x7"],
    "large": ["2x4", "2x6"],
    "flat": ["3", "8", "12"],
    "deep": ["2x2x2x3", "2x2x2x4"],
    "tight": ["3x4", "2x2x3", "2x6"],
    "lossy": ["3x4", "2x6"],
    "cuts": ["3x4", "2x6"],
    "disks": ["2x4", "2x6", "3x3"],
    "slow": ["4x3", "4x6", "2x2x3"],
    "sides": ["2x4", "2x6", "6"],
    "wide": ["14x3", "2x7x3"],
}
ON_A_CLUSTER = {  # lost machines come back only at a resume, so few crashes fit
    "cuts": ["short_cut", "long_cut", "one_way_cut", "pause", "kill_worker", "freeze", "power_cut"],
    "disks": ["power_cut"] * 4 + ["kill", "freeze_at_save", "kill_worker"],
    "sides": ["resume_on_both_sides"] * 3 + ["kill", "freeze", "drain", "stop"],
    "slow": [*SWAPS, "crash_in_a_swap", "crash_in_a_swap", "drain"],
}


def draw_workload(kind: str, program: str, seed: int, faults: int, draw: random.Random) -> Workload:
    shape = draw.choice(SHAPES[kind])
    if program == "flood":
        return Workload(shape, seed, 30 * faults, 0, 0, program, draw.choice([97, 150, 260]))
    if program == "ripple":
        size = draw.choice({2: [61, 200, 330], 3: [37, 64]}[ripple.dimensions(seed)])
        epochs = (60 if kind == "slow" else 20) * faults
        return Workload(shape, seed, epochs, draw.choice([25, 40]), 8, program, size)
    if kind == "large":
        return Workload(shape, seed, 14 * faults, 8, 30, program, draw.choice([100_003, 270_000]))
    if kind == "wide":
        return Workload(shape, seed, 6 * faults, 30, 40, program, 13)
    epochs = {"sides": 18, "deep": 3, "flat": 13, "slow": 24}.get(kind, 8) * faults
    return Workload(
        shape, seed, epochs, 30, 15, program, draw.choice([1, 13, 600, 600, 5000, 5000])
    )


def draw_flags(kind: str, flat: bool, draw: random.Random) -> list[str]:
    saves = draw.choice(["", "pod=1 job=1", "pod=7 job=3", "pod=40 job=5"]).split()
    if flat:
        saves = saves[1:]
    flags = [word for save in saves for word in ("--save-every", save)]
    if kind == "tight" or (kind in ("large", "disks") and draw.random() < 0.5):
        flags += ["--log-budget", draw.choice(["16KiB", "256KiB", "4MiB"])]
    return flags


@contextlib.contextmanager
def bad_network(programs: Path, seed: int) -> Iterator[None]:
    """Moves this process to a network of its own, whose packets are late, reordered or lost."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise PermissionError("a lossy network needs root")
    subprocess.run("ip link set lo up".split(), check=True)
    command = [f"{programs}/bench-delay-line", f"--seed={seed}"]
    command += ["--round-trip-ms=3", "--jitter-ms=2", "--loss-percent=0.5"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as line, contextlib.ExitStack() as undo:
        undo.callback(line.kill)
        assert line.stdout and line.stdout.readline(), "the delay line did not start"
        subprocess.run("iptables --append INPUT --jump NFQUEUE".split(), check=True)
        yield


def play(
    setup: Setup, root: Path, plan: list[str], flags: list[str], cluster: bool = False
) -> JobChecker:
    """Returns the checker that suits the program, with the history of these faults."""
    if setup.workload.program == "flood":
        forecast = Forecast(root / "forecast", setup.workload, setup.programs)
        setup = dataclasses.replace(setup, arguments=forecast.arguments())
        with forecast.watched():
            history = drive(setup, root, plan, flags, cluster)
        return ForecastChecker(history, forecast)
    history = drive(setup, root, plan, flags, cluster)
    return ripple.RippleChecker(history) if setup.workload.program == "ripple" else Checker(history)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="a new folder for the job and its records")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kind", choices=SHAPES, default="small")
    parser.add_argument("--faults", type=int, default=7, help="how many to draw")
    parser.add_argument("--plan", nargs="+", choices=SURVIVABLE + DISASTERS + CUTS + SWAPS)
    parser.add_argument(
        "--program", choices=[*ORACLES, "ripple", "flood"], help="by default it is drawn"
    )
    parser.add_argument("--resize", action="store_true", help="resume on other numbers of machines")
    parser.add_argument("--programs", type=Path, default=PROGRAMS)
    given = parser.parse_args()
    kind, draw = given.kind, random.Random(given.seed)
    if kind not in ON_A_CLUSTER and set(given.plan or ()) & set(CUTS):
        parser.error("cuts need --kind cuts")
    if kind != "slow" and set(given.plan or ()) & set(SWAPS):
        parser.error("swaps need --kind slow")
    names = ON_A_CLUSTER.get(kind, [*SURVIVABLE, *DISASTERS, "crash_in_a_repair"])
    if kind == "flat":  # there is no other pod, so the loss of this one would leave no disk
        names = [name for name in names if name not in ("crash_beside_a_repair", "lose_pod")]
    plan = given.plan or draw.sample(names, min(given.faults, len(names)))
    program = given.program or draw.choice(["recorder", "tiler", "tiler", "shifter"])
    workload = draw_workload(kind, program, given.seed, len(plan), draw)
    flags = draw_flags(kind, len(workload.sizes) == 1, draw)
    print(kind, workload, *flags, *plan, flush=True)
    setup = Setup(workload, given.programs, 0.3 if kind in ON_A_CLUSTER else 0.05, kind == "disks")
    setup = dataclasses.replace(setup, resizes=given.resize, spares=6 if given.resize else 2)
    if kind in ("slow", "sides"):
        setup = dataclasses.replace(setup, spares=8, slowable=kind == "slow", volatile_disks=True)
    with bad_network(given.programs, given.seed) if kind == "lossy" else contextlib.nullcontext():
        checker = play(setup, given.root, plan, flags, cluster=kind in ON_A_CLUSTER)
    print(host.summary(given.root / "host.jsonl"))
    return 0 if report(checker) else 1


if __name__ == "__main__":
    sys.exit(main())
