"""Reads the records of a job: ROOT/MACHINE/**/runN/, and a list of the faults injected."""

import gzip
import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from promises.clocks import Clock
from promises.nest import Workload

KINDS = ("pause", "kill-worker", "crash", "cut", "power-cut", "drain", "stop", "slow")
EVERY_MACHINE = "*"
Event = dict[str, Any]


@dataclass(frozen=True)
class Fault:
    kind: str
    machine: str
    time: float
    seconds: float = 0  # how long a cut lasted
    beyond: bool = False  # more than the job must survive, so it may halt

    def __post_init__(self) -> None:
        if self.kind not in KINDS:
            raise ValueError(f"a fault's kind is one of {', '.join(KINDS)}, not {self.kind}")


class Record(NamedTuple):
    time: float
    turn: int
    words: tuple[int, ...]


@dataclass
class Incarnation:
    rank: int
    born: float
    path: Path
    records: list[Record]


@dataclass
class Sample:
    time: float  # taken after the answer came
    machine: str
    seated: bool  # by its own account
    state: str
    saved: int
    job_save: int | None
    resumed_from: int | None
    pod_saved: dict[int, int]
    repaired: set[int]  # pods that are protected and not recovering


@dataclass
class Run:
    """From the start of the job, or a resume, to its end or its next halt."""

    number: int
    start: float = math.inf
    incarnations: list[Incarnation] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    seats: list[tuple[float, dict[str, int | None]]] = field(default_factory=list)
    lines: list[tuple[float, str]] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    joined: dict[str, float] = field(default_factory=dict)  # each machine's last start
    exits: dict[str, int | None] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)

    def pod_of(self, fault: Fault) -> int | None:
        """The pod that the machine last sat in; None for a spare. A status lags behind a view."""
        views = [e for e in self.events if e["kind"] == "view" and e["time"] <= fault.time]
        for view in reversed({view["pod"]: view for view in views}.values()):
            if fault.machine in seated_in(view):
                return view["pod"]
        known = [seats for time, seats in self.seats if time <= fault.time]
        return next((s[fault.machine] for s in reversed(known) if fault.machine in s), None)


@dataclass
class History:
    workload: Workload
    runs: list[Run]
    complete: bool  # no machine lost its records

    def begun(self) -> list[Run]:
        """Leaves out tries to resume that came to nothing. The last must not be one."""
        return [run for run in self.runs if run.events or run is self.runs[-1]]


def seated_in(view: Event) -> set[str]:
    """From an event such as "pod 1 runs on a, b, c"."""
    return set(view["text"].partition(" runs on ")[2].split(", "))


def slow_in(swap: Event) -> str:
    """From an event such as "b held up its pod: ..."."""
    return str(swap["text"]).split()[0]


def whole_lines(folder: Path, pattern: str) -> list[tuple[Path, list[str]]]:
    """Each matching file's lines, without one that a crash cut short."""
    files = []
    for path in sorted(folder.glob(pattern), reverse=True):
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        files.append((path, [line for line in data.decode().split("\n")[:-1] if "\0" not in line]))
    return files


def entries(folder: Path, name: str, clock: Clock) -> list[dict[str, Any]]:
    """Each once, though a machine that starts again copies its old events again."""
    lines = dict.fromkeys(line for _, lines in whole_lines(folder, f"{name}.*") for line in lines)
    return [entry | {"time": clock.corrected(entry["time"])} for entry in map(json.loads, lines)]


def read_clock(folder: Path) -> Clock:
    return Clock([(entry["time"], entry["ahead"]) for entry in entries(folder, "clock", Clock([]))])


def read_incarnation(path: Path, lines: list[str], clock: Clock) -> Incarnation:
    rank, _, born_ms = path.name.partition("worker-")[2].split(".")[0].split("-")
    records = []
    for line in lines:
        age_ms, turn, *words = line.split()
        time = clock.corrected((int(born_ms) + int(age_ms)) / 1000)
        records.append(Record(time, int(turn), tuple(int(word, 16) for word in words)))
    return Incarnation(int(rank), clock.corrected(int(born_ms) / 1000), path, records)


def read_machine(run: Run, machine: str, folder: Path, workloads: set[Workload]) -> None:
    clock = read_clock(folder)
    run.incarnations += [
        read_incarnation(*file, clock) for file in whole_lines(folder, "*worker-*")
    ]
    run.lines += [(entry["time"], entry["line"]) for entry in entries(folder, "output", clock)]
    run.events += entries(folder, "events", clock)
    seated = False
    for entry in sorted(entries(folder, "seen", clock), key=lambda entry: entry["time"]):
        if "start" in entry:
            workloads.add(Workload(**entry["start"]))
            run.start = min(run.start, entry["time"])
            if entry["time"] > run.joined.get(machine, 0):
                run.joined[machine], run.exits[machine] = entry["time"], None
        elif "exit" in entry:
            if entry["time"] > run.joined[machine]:
                run.exits[machine] = entry["exit"]
        elif "seats" in entry:
            run.seats.append((entry["time"], entry["seats"]))
            seated = entry["seats"].get(machine) is not None
        else:
            pods = entry["status"].pop("pods")
            run.samples.append(
                Sample(
                    entry["time"],
                    machine,
                    seated,
                    pod_saved={pod: saved for pod, saved, _ in pods},
                    repaired={pod for pod, _, repaired in pods if repaired},
                    **entry["status"],
                )
            )


def load(root: Path, faults: list[Fault], complete: bool = True) -> History:
    by_number: dict[int, Run] = {}
    workloads: set[Workload] = set()
    for folder in root.glob("*/**/run[0-9]*/"):
        number = int(folder.name.removeprefix("run"))
        run = by_number.setdefault(number, Run(number))
        read_machine(run, folder.relative_to(root).parts[0], folder, workloads)
    if len(workloads) != 1:
        raise ValueError(f"{root} must hold the records of one job, and holds {len(workloads)}")
    runs = [by_number[number] for number in sorted(by_number)]
    for run, end in zip(runs, [run.start for run in runs[1:]] + [math.inf]):
        run.faults = [fault for fault in faults if run.start <= fault.time < end]
        run.events = [event for event in run.events if run.start <= event["time"] < end]
        run.events.sort(key=lambda event: event["time"])
        run.incarnations.sort(key=lambda incarnation: incarnation.born)
        run.samples.sort(key=lambda sample: sample.time)
        run.seats.sort(key=lambda seats: seats[0])
        run.lines.sort(key=lambda line: line[0])
    return History(workloads.pop(), runs, complete)
