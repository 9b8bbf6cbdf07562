"""What one host saw of one run. Times are seconds from the run's start."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple


class Mark(NamedTuple):
    """A pod's progress. MPI rolls back as a whole, so all of it counts as pod 0."""

    at_s: float
    pod: int
    step: int
    rollbacks: int


class Crash(NamedTuple):
    at_s: float
    pod: int


class Replay(NamedTuple):
    """A seat's way back after a crash, as Polder's event `replayed` tells it."""

    ended_s: float
    pod: int
    fetch_s: float
    restart_s: float
    replay_s: float


@dataclass
class Record:
    digest: str = ""
    digest_at_s: float = 0
    pauses: int = 0
    crashes: list[Crash] = field(default_factory=list)
    marks: list[Mark] = field(default_factory=list)
    replays: list[Replay] = field(default_factory=list)
    timings: list[str] = field(default_factory=list)  # lines from programs that time themselves
    kernel_rates: list[float] = field(default_factory=list)  # cells a second, for each core
    summary: dict[str, list[float]] = field(default_factory=dict)  # by name, for each machine
    moments: dict[str, list[float]] = field(default_factory=dict)  # likewise
    errors: list[str] = field(default_factory=list)
    steps: int = 0  # as a flood says

    def absorb(self, other: dict[str, Any]) -> None:
        """Adds what another host saw, as read from JSON."""
        if other["digest"] and self.digest not in ("", other["digest"]):
            self.errors.append(f"two digests were printed: {self.digest} and {other['digest']}")
        if other["digest"] and (not self.digest or other["digest_at_s"] < self.digest_at_s):
            self.digest, self.digest_at_s = other["digest"], other["digest_at_s"]
        self.steps = max(self.steps, other.get("steps", 0))
        self.pauses += other["pauses"]
        self.crashes = sorted(self.crashes + [Crash(*crash) for crash in other["crashes"]])
        self.marks += [Mark(*mark) for mark in other["marks"]]
        self.replays += [Replay(*replay) for replay in other.get("replays", [])]
        self.timings += other["timings"]
        self.kernel_rates += other["kernel_rates"]
        for activity, shares in other["summary"].items():
            self.summary.setdefault(activity, []).extend(shares)
        for name, times in other.get("moments", {}).items():
            self.moments.setdefault(name, []).extend(times)
        self.errors += other["errors"]
