"""Tests the records of a job against each promise. Exits with 1 if one was broken."""

import argparse
import bisect
import collections
import itertools
import json
import math
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from promises.history import EVERY_MACHINE, Event, Fault, History, Incarnation, Record, Run, load
from promises.history import seated_in, slow_in
from promises.nest import Oracle, Turn, Workload
from promises.recorder import Recorder
from promises.shifter import Shifter
from promises.tiler import Tiler

ORACLES: dict[str, Callable[[Workload], Oracle[Any]]] = {
    "recorder": Recorder,
    "shifter": Shifter,
    "tiler": Tiler,
}
HALTED, LOST_TOUCH = 75, 69
MOVES = {"crash": 1, "drain": 2}  # of a pod's ranks, with no rollback, that one fault can bring
DETECTION_SECONDS = 3  # by then the status shows a fault, on every machine
EVENT_LAG_SECONDS = 0.05  # how long after its workers a start may be logged
NEWS_SECONDS = 1  # how late one machine's status may show another pod
STALL_SECONDS = 0.5  # shorter than the silence after which a machine counts as crashed


class JobChecker:
    """For any program, from its status, events and output. Each check yields evidence against one
    promise."""

    def __init__(self, history: History, lines: list[str], skew_seconds: float = 0) -> None:
        self.history, self.lines, self.skew = history, lines, skew_seconds
        self.counts: collections.Counter[str] = collections.Counter()
        self.for_each_run = [self.rollbacks, self.swaps, self.detection, self.endings, self.sides]
        self.for_the_job = [self.resumes, self.output]

    def violations(self) -> dict[str, list[str]]:
        found = {
            check.__name__: [
                f"run {run.number}: {text}" for run in self.history.runs for text in check(run)
            ]
            for check in self.for_each_run
        }
        found |= {check.__name__: list(check()) for check in self.for_the_job}
        return {name: evidence for name, evidence in found.items() if evidence}

    def rollbacks(self, run: Run) -> Iterator[str]:
        """A pod rolls back only for a fault of its own, and not behind a save that it reported."""
        saved: dict[int, tuple[int, int]] = collections.defaultdict(lambda: (0, 0))
        for event in run.events:
            pod, place = event["pod"], (event.get("job_superstep", 0), event.get("superstep", 0))
            if event["kind"] == "save":
                saved[pod] = max(saved[pod], place)
            if event["kind"] != "rollback":
                continue
            self.counts["rollbacks"] += 1
            if not self._is_hurt(run, pod, event["time"]):
                yield f"pod {pod} rolled back at {event['time']}, with no fault of its own"
            if place < saved[pod]:
                yield f"pod {pod} went back to {place}, with {saved[pod]} saved"

    def swaps(self, run: Run) -> Iterator[str]:
        """A slow machine's own pod gives its ranks to a spare, and does not roll back for that."""
        for swap in (event for event in run.events if event["kind"] == "slow"):
            self.counts["swaps"] += 1
            pod, slow = swap["pod"], slow_in(swap)
            before, after = views_around(run, swap)
            old, new = (seated_in(view) if view else set() for view in (before, after))
            if old - new != {slow} or len(new - old) != 1:
                yield f"pod {pod} went from {sorted(old)} to {sorted(new)} to be rid of {slow}"
            later = (e for e in run.events if e["pod"] == pod and e["time"] >= swap["time"])
            start = next((e for e in later if e["kind"] in ("rollback", "restart")), None)
            if start and start["kind"] == "rollback" and not self._is_hurt(run, pod, start["time"]):
                yield f"pod {pod} rolled back at {start['time']}, with no fault but a slow {slow}"

    def detection(self, run: Run) -> Iterator[str]:
        """A machine that has crashed soon loses its seat."""
        for fault in run.faults:
            if seconds := overdue_seconds(run, fault):
                yield f"pod {run.pod_of(fault)} listed the machine {seconds:.1f} s after {fault}"

    def endings(self, run: Run) -> Iterator[str]:
        """The job halts only when it loses more than it can rebuild, and finishes in the end."""
        last = run is self.history.runs[-1]
        if not last and not any(fault.beyond for fault in run.faults):
            yield "ended early, with no fault beyond what the job must survive"
        losses = [fault for fault in run.faults if fault.kind in ("crash", "power-cut")]
        for machine, status in run.exits.items():
            lost = {fault.machine for fault in losses if fault.time > run.joined[machine]}
            if status == LOST_TOUCH and not last and is_out_of_touch(run, machine):
                self.counts["out of touch"] += 1
            elif not lost & {machine, EVERY_MACHINE} and status != (0 if last else HALTED):
                yield f"{machine} exited with {status}"
        if last and not any(sample.state == "finished" for sample in run.samples):
            yield "no status says that the job finished"

    def sides(self, run: Run) -> Iterator[str]:
        """A view of a pod is the same everywhere, so two sides of a cut never both run the job."""
        first: dict[tuple[int, int], set[str]] = {}
        for view in (event for event in run.events if event["kind"] == "view"):
            seats = first.setdefault((view["pod"], view["view"]), seated_in(view))
            if seats != seated_in(view):
                yield f"{view['text']}, and in the same view on {sorted(seats)}"

    def resumes(self) -> Iterator[str]:
        """A resume starts at the last job save, which is the one that the halt named, or at the
        newer save that the halt wrote from memory. After a plain cut it must be that."""
        for halted, run in itertools.pairwise(self.history.begun()):
            running = [sample for sample in run.samples if sample.state == "running"]
            starts = {sample.resumed_from or 0 for sample in running}
            if len(starts) != 1:
                yield f"run {run.number} reports that it resumed from {sorted(starts)}"
                continue
            start = starts.pop()
            self.counts["resumes"] += 1
            named = {  # a machine that was killed named nothing: its status is merely old
                sample.machine: sample
                for sample in halted.samples
                if sample.state == "halted" and halted.exits.get(sample.machine) == HALTED
            }
            kinds = {fault.kind for fault in halted.faults}
            in_memory = max((sample.saved for sample in halted.samples), default=0)
            if start < in_memory and "cut" in kinds and kinds <= {"cut", "pause", "kill-worker"}:
                yield f"run {run.number} resumed from {start}, but no copy of {in_memory} was lost"
            newest = max((sample.job_save or 0 for sample in halted.samples), default=0)
            from_memory = start >= in_memory and not kinds & {"stop", "power-cut"}
            for machine, sample in named.items():
                # A local halt looks at its disks, and gives a later save there as saved in memory.
                foretold = sample.saved == start and "stop" not in kinds
                due = min(start, newest) if from_memory or foretold else start
                if (save := sample.job_save or 0) != due:
                    yield f"run {run.number} resumed from {start}, but {machine} named {save}"
            if start < newest:
                yield f"run {run.number} resumed from {start}, but job save {newest} was reported"

    def output(self) -> Iterator[str]:
        """Lines appear once and in order. The last ones depend on every read of the job."""
        lines = [line for run in self.history.runs for _, line in run.lines]
        due = self.lines
        self.counts["lines"] = len(lines)
        if extra := collections.Counter(lines) - collections.Counter(due):
            yield f"{extra.total()} lines are wrong or repeated, first {next(iter(extra))}"
        missing = collections.Counter(due) - collections.Counter(lines)
        if missing and (self.history.complete or due[-1] in missing):
            first = due.index(next(iter(missing)))
            yield f"{missing.total()} lines are missing, the first being number {first}"
        remaining = iter(due)
        if not extra and not all(line in remaining for line in lines):
            yield "lines are out of order"

    def _is_hurt(self, run: Run, pod: int, time: float) -> bool:
        return any(start <= time <= end for start, end in self._outages(run, pod, pauses=False))

    def _outages(self, run: Run, pod: int, pauses: bool) -> list[tuple[float, float]]:
        """From each fault of this pod to the first time after it that the pod shows as repaired."""
        outages = []
        for fault in run.faults:
            if fault.machine != EVERY_MACHINE and run.pod_of(fault) != pod:
                continue
            if fault.kind == "slow" or (fault.kind in ("pause", "drain") and not pauses):
                continue
            # An outage is drawn out only for a delay that `detection` reports.
            overdue = overdue_seconds(run, fault)
            unnoticed = overdue + NEWS_SECONDS if overdue else DETECTION_SECONDS
            shown = fault.time + fault.seconds + unnoticed
            outages.append((fault.time - self.skew, repaired_after(run, pod, shown)))
        return outages


class Checker(JobChecker):
    """For a program that records all its reads and writes."""

    def __init__(self, history: History, skew_seconds: float = 0) -> None:
        self._oracles = oracles(history)
        self.oracle = self._oracles[history.runs[-1].number]
        lines: list[str] = []
        for run in history.runs[:-1]:  # what a halted run printed stands, whatever comes after
            lines += self._oracles[run.number].lines[len(lines) :][: len(run.lines)]
        super().__init__(history, lines + self.oracle.lines[len(lines) :], skew_seconds)
        self.for_each_run += [self.values, self.saved, self.isolation, self.progress]
        self.for_the_job += [self.coverage, self.stops]

    def values(self, run: Run) -> Iterator[str]:
        """Every read and write, in a replay too, is what a run with no failure would have."""
        for worker in run.incarnations:
            turns = self._oracles[run.number].turns[worker.rank]
            self.counts["records"] += len(worker.records)
            for record in worker.records:
                due = turns[record.turn].words if record.turn < len(turns) else ()
                if record is worker.records[-1] and self._was_observed_again(record, due):
                    self.counts["observed again"] += 1
                elif record.words != due:
                    pairs = zip(self.oracle.word_names(), record.words, due)
                    wrong = [f"{name} {got:x}, not {ok:x}" for name, got, ok in pairs if got != ok]
                    yield f"{worker.path}, turn {record.turn}: {'; '.join(wrong) or 'malformed'}"
                    break

    def coverage(self) -> Iterator[str]:
        """No superstep was skipped."""
        if not self.history.complete:
            return
        taken: dict[int, set[int]] = collections.defaultdict(set)
        for run in self.history.runs:
            for worker in run.incarnations:
                taken[worker.rank] |= {record.turn for record in worker.records}
        for rank, turns in enumerate(self.oracle.turns):
            if missing := set(range(len(turns))) - taken[rank]:
                yield f"rank {rank} never took {len(missing)} turns, the first being {min(missing)}"

    def stops(self) -> Iterator[str]:
        """A stop loses no superstep of the job that a worker had finished when it was asked for."""
        for halted, run in itertools.pairwise(self.history.runs):
            ends = [fault for fault in halted.faults if fault.beyond]
            if not ends or ends[-1].kind != "stop":
                continue
            self.counts["stops"] += 1
            steps = (pair for worker in halted.incarnations for pair in self._pod_steps(worker))
            begun = max((turn.epoch for r, turn in steps if r.time < ends[-1].time), default=0)
            starts = (s.resumed_from or 0 for s in run.samples if s.state == "running")
            if (start := min(starts, default=begun)) < begun:
                yield f"run {run.number} resumed from {start}, but {begun} began before the stop"

    def saved(self, run: Run) -> Iterator[str]:
        """No superstep runs after anybody reported it saved, at the level of the pod or the job."""
        resumes = [(-math.inf, s.resumed_from or 0) for s in run.samples if s.state == "running"]
        job = Watermark(resumes + [(sample.time, sample.saved) for sample in run.samples])
        for worker in run.incarnations:
            pod = self._pod(worker)
            reports = [(sample.time, sample.pod_saved.get(pod, 0)) for sample in run.samples]
            saves = (e for e in run.events if e["kind"] == "save" and e["pod"] == pod)
            own = Watermark(reports + [(event["time"], event["superstep"]) for event in saves])
            for record, turn in self._pod_steps(worker):
                then = record.time - self.skew
                if turn.epoch < job.at(then) or (turn.pod_step or 0) < own.at(then):
                    yield (
                        f"{worker.path} ran superstep {turn.pod_step} of pod {pod}, in the job's "
                        f"{turn.epoch}, at {record.time}, with {own.at(then)} and {job.at(then)} "
                        "reported saved"
                    )
                    break

    def isolation(self, run: Run) -> Iterator[str]:
        """A pod repeats a superstep only between a fault of its own and the repair."""
        reached: dict[int, int] = {}
        left_at: dict[int, int] = {}  # less than that, if ranks move in the middle of a replay
        for worker in run.incarnations:
            pod, turns = self._pod(worker), [record.turn for record, _ in self._pod_steps(worker)]
            repeats = sum(turn <= reached.get(worker.rank, -1) for turn in turns)
            reached[worker.rank] = max([reached.get(worker.rank, -1), *turns])
            went_back = any(turn < left_at.get(worker.rank, -1) for turn in turns)
            left_at[worker.rank] = max(turns, default=left_at.get(worker.rank, -1))
            self.counts["replayed"] += repeats
            if not went_back and self._was_moved(run, worker):
                continue
            if repeats and not self._is_hurt(run, pod, worker.born):
                yield f"{worker.path} repeated {repeats} supersteps, with no fault in pod {pod}"

    def progress(self, run: Run) -> Iterator[str]:
        """While another pod is down, a pod waits at outer boundaries only, and not for reads."""
        crashes = [f for f in run.faults if f.kind in ("crash", "kill-worker") and not f.beyond]
        for worker in run.incarnations:
            outages = self._outages(run, self._pod(worker), pauses=True)
            for (before, _), (after, turn) in itertools.pairwise(self._pod_steps(worker)):
                near = [f for f in crashes if before.time - 1 < f.time < after.time]
                if not near or any(s < after.time and before.time < e for s, e in outages):
                    continue
                self.counts["steps beside a crash"] += turn.inner
                gap = after.time - before.time - self.history.workload.pace_ms / 1000
                if not turn.inner or gap <= STALL_SECONDS:
                    continue
                if not self.oracle.reads_other_pods:  # or a member may be late for a read
                    gap -= max(self._loop_entered(run, self._pod(worker), after) - before.time, 0)
                if gap > STALL_SECONDS:
                    yield f"{worker.path} stood {gap:.2f} s before turn {after.turn}: {near[0]}"

    def _was_observed_again(self, record: Record, due: tuple[int, ...]) -> bool:
        """A worker may die with a value that nobody has used. All that it read must be right."""
        seen = self.oracle.observation
        return bool(due) and seen(record.words) != seen(due) and record.words[:-2] == due[:-2]

    def _pod(self, worker: Incarnation) -> int:
        return worker.rank // self.oracle.shape[-1]

    def _pod_steps(self, worker: Incarnation) -> list[tuple[Record, Turn]]:
        """Leaves out outer supersteps, whose code runs again on the way back into a loop."""
        turns = self.oracle.turns[worker.rank]
        pairs = ((r, turns[r.turn]) for r in worker.records if r.turn < len(turns))
        return [(record, turn) for record, turn in pairs if turn.pod_step is not None]

    def _loop_entered(self, run: Run, pod: int, step: Record) -> float:
        """When the last member had come into the loop of this step. A boundary of closed arrays
        lets a worker through while others of its pod still wait there for another pod."""
        members = (worker for worker in run.incarnations if self._pod(worker) == pod)
        firsts = (r for worker in members for r, turn in self._pod_steps(worker) if not turn.inner)
        return max((r.time for r in firsts if r.turn < step.turn and r.time < step.time), default=0)

    def _was_moved(self, run: Run, worker: Incarnation) -> bool:
        """Whether it started in a drain or a swap, or when ranks went back to a late spare, which
        may be long after the pod was protected again. Each begins the superstep under way again."""
        pod = self._pod(worker)
        events = [event for event in run.events if event["pod"] == pod]
        # A pod that hears of a save only after its rollback skips to it, and moves no ranks.
        seats = {event["view"]: event["text"] for event in events if event["kind"] == "view"}
        skips = {view for view, text in seats.items() if seats.get(view - 1) == text}
        starts = [event for event in events if event["kind"] in ("rollback", "restart")]
        restarts = [e for e in starts if e["kind"] == "restart" and e.get("view") not in skips]
        in_time = [e for e in starts if e["time"] < worker.born + self.skew + EVENT_LAG_SECONDS]
        start = min(in_time, key=lambda event: abs(event["time"] - worker.born), default=None)
        if start is None or start not in restarts:
            return False
        earlier = (w for w in run.incarnations if start["time"] < w.born < worker.born)
        if any(other.rank == worker.rank and other.records for other in earlier):
            return False  # a restart explains one start of each rank
        views = (views_around(run, event)[1] for event in events if event["kind"] == "slow")
        swaps = {view["view"] for view in views if view}
        so_far = [event for event in restarts if event["time"] <= start["time"]]
        if start.get("view") in swaps:
            return sum(event.get("view") == start["view"] for event in so_far) == 1
        moves = {event["time"] for event in so_far if event.get("view") not in swaps}
        own = [f for f in run.faults if f.time < worker.born and run.pod_of(f) == pod]
        return len(moves) <= sum(MOVES.get(fault.kind, 0) for fault in own)


def oracles(history: History) -> dict[int, Oracle[Any]]:
    """For each run, that of a run with no failure that observed the same. The last record of a turn
    counts, and a resume observes afresh what came after its save."""
    found: dict[int, Oracle[Any]] = {}
    last: Oracle[Any] | None = None
    for run in history.runs:
        oracle = ORACLES[history.workload.program](history.workload)
        oracle.observed = dict(last.observed if last else {})
        for worker in run.incarnations:
            for record in worker.records:
                if (value := oracle.observation(record.words)) is not None:
                    oracle.observed[worker.rank, record.turn] = value
        if not last or last.observed != oracle.observed:
            oracle.run()
            last = oracle
        found[run.number] = last
    return found


def views_around(run: Run, event: Event) -> tuple[Event | None, Event | None]:
    """The last view of the event's pod before it, and the next."""
    views = [e for e in run.events if e["kind"] == "view" and e["pod"] == event["pod"]]
    before = [view for view in views if view["time"] < event["time"]]
    return next(reversed(before), None), next(iter(views[len(before) :]), None)


def is_out_of_touch(run: Run, machine: str) -> bool:
    """Whether a machine with no seat had cause to miss the halt, and claims nothing of it."""
    own = [s for s in run.samples if s.machine == machine and s.time > run.joined[machine]]
    if not own or own[-1].seated or own[-1].state != "unknown":
        return False
    # A long cut also parts the spares on one side from a root on the other.
    cuts = [fault for fault in run.faults if fault.kind == "cut"]
    if any(cut.beyond or cut.machine in (machine, EVERY_MACHINE) for cut in cuts):
        return True
    swapped_out = any(e["kind"] == "slow" and slow_in(e) == machine for e in run.events)
    states = [sample.state for sample in own if sample.state != "unknown"]
    return swapped_out and states[-1:] == ["starting"]  # it had not yet come back as a spare


def overdue_seconds(run: Run, fault: Fault) -> float:
    """How long a crash that the job must survive went unnoticed, or 0 if that was soon enough."""
    seconds = 0 if fault.beyond else unnoticed_seconds(run, fault)
    return seconds if seconds > DETECTION_SECONDS else 0


def unnoticed_seconds(run: Run, fault: Fault) -> float:
    """From the latest moment at which a seated machine can have crashed until it is unlisted."""
    pod = run.pod_of(fault)
    if fault.kind != "crash" or pod is None:
        return 0
    views = [e for e in run.events if e["kind"] == "view" and e["pod"] == pod]
    since = fault.time  # or when it gave up its seat, as a status may have shown that already
    for old, new in itertools.pairwise(view for view in views if view["time"] <= fault.time):
        if fault.machine in seated_in(old) ^ seated_in(new):
            since = fault.time if fault.machine in seated_in(new) else new["time"]
    signs = [t for t, seats in run.seats if pod in seats.values() and fault.machine not in seats]
    first = min((time for time in signs if time > since), default=run.samples[-1].time)
    return first - fault.time - fault.seconds


def repaired_after(run: Run, pod: int, time: float) -> float:
    before = [sample for sample in run.samples if sample.time <= time and pod in sample.pod_saved]
    if before and pod in before[-1].repaired:
        return time
    return next((s.time for s in run.samples if s.time > time and pod in s.repaired), math.inf)


class Watermark:
    """The highest number that had been reported by a given time."""

    def __init__(self, reports: list[tuple[float, int]]) -> None:
        reports = sorted(reports)
        self._times = [time for time, _ in reports]
        self._highest = list(itertools.accumulate((n for _, n in reports), max, initial=0))

    def at(self, time: float) -> int:
        return self._highest[bisect.bisect_left(self._times, time)]


def report(checker: JobChecker) -> bool:
    violations = checker.violations()
    for name, evidence in violations.items():
        print(f"BROKEN {name}, {len(evidence)} times:", *evidence[:5], sep="\n  ")
    faults = collections.Counter(f.kind for run in checker.history.runs for f in run.faults)
    print("broken" if violations else "held", dict(checker.counts), dict(faults), flush=True)
    return not violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="holds a folder named after each machine")
    parser.add_argument("faults", type=Path, help="a JSON list of faults")
    parser.add_argument("--lost-records", action="store_true", help="some machine lost its own")
    parser.add_argument("--skew", type=float, default=0.1, help="seconds that clocks may differ")
    given = parser.parse_args()
    faults = [Fault(**fault) for fault in json.loads(given.faults.read_text())]
    history = load(given.root, faults, complete=not given.lost_records)
    return 0 if report(Checker(history, given.skew)) else 1


if __name__ == "__main__":
    sys.exit(main())
