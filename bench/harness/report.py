"""Turns records into figures, checks digests, and compares runs."""

import statistics
from dataclasses import dataclass, field
from typing import Literal

from .record import Crash, Mark, Record, Replay
from .runs import KERNELS, ROOFLINE, STEPLESS, Run

# Those in capitals make the command fail.
Verdict = Literal["right", "reference", "unchecked", "WRONG", "UNFINISHED", "FAILED"]
FIRST_SIGHT_S = 0.7  # how late a machine that has only just been seated may be seen to move
STUCK_AFTER_S = 5.0  # without a word of progress


@dataclass(frozen=True)
class CrashCost:
    """Each is None if the run ended first."""

    at_s: float
    pod: int
    until_stepping_s: float | None = None
    lost_s: float | None = None  # until the pod is back at the step that it had reached


@dataclass
class Result:
    run: Run
    digest: str
    errors: list[str]
    pauses: int
    crashes: list[CrashCost]
    timings: list[str]
    summary: dict[str, list[float]] = field(default_factory=dict)
    crash_parts: list[dict[str, float]] = field(default_factory=list)
    verdict: Verdict = "FAILED"
    wall_s: float | None = None  # from the launch to the digest
    start_s: float | None = None  # from the launch until it began to step
    step_ms: float | None = None  # over the rest, faults included
    kernel_rate: float | None = None  # cells a second, of all seated cores together
    roofline_ms: float | None = None
    roofline_share: float | None = None
    lead: float | None = None  # over the round's best MPI, by step time
    wall_lead: float | None = None
    goodput: float | None = None


def _replay(after: list[Mark]) -> list[Mark]:
    """The marks from the first step after a rollback.

    A machine can report the rollback with the step from before it, even when another has already
    shown the step that the pod fell back to. So only a rise from the last sight of that one counts.
    """
    for rollbacks in sorted({mark.rollbacks for mark in after}):
        life = [mark for mark in after if mark.rollbacks == rollbacks]
        lowest = min(reversed(life), key=lambda mark: mark.step)
        if lowest != life[-1]:
            return [mark for mark in after if mark.at_s > lowest.at_s]
    return []


def crash_cost(crash: Crash, marks: list[Mark]) -> CrashCost:
    own = sorted(mark for mark in marks if mark.pod == crash.pod)
    rollbacks = max((mark.rollbacks for mark in own if mark.at_s <= crash.at_s), default=0)
    reached = max((mark.step for mark in own if mark.rollbacks <= rollbacks), default=0)
    replay = _replay([mark for mark in own if mark.rollbacks > rollbacks])

    def until(step: int) -> float | None:
        return next((round(m.at_s - crash.at_s, 3) for m in replay if m.step >= step), None)

    return CrashCost(crash.at_s, crash.pod, until(0), until(reached))


def crash_parts(crashes: list[Crash], replays: list[Replay]) -> list[dict[str, float]]:
    """For each crash that was made up, where the time went until its last seat had caught up."""
    parts = {}
    for ended_s, pod, fetch_s, restart_s, replay_s in sorted(replays):
        seated_s = ended_s - fetch_s - restart_s - replay_s
        if causes := [crash for crash in crashes if crash.pod == pod and crash.at_s < seated_s]:
            parts[max(causes)] = {
                "detection": seated_s - max(causes).at_s,
                "fetch": fetch_s,
                "restart": restart_s,
                "replay": replay_s,
                "in all": ended_s - max(causes).at_s,
            }
    return list(parts.values())


def _first_step(run: Run, marks: list[Mark]) -> Mark:
    """A moment near the start at which the number of steps done is known."""
    moving = next((mark for mark in marks if mark.step), Mark(0, 0, 0, 0))
    if not run.counts_steps:
        # Its first superstep sets up, and the others hold any number of steps. To err against it,
        # the steps begin with the last sight of it before that one had ended.
        unmoved = [mark.at_s for mark in marks if mark.at_s < moving.at_s]
        return Mark(max(0, moving.at_s - FIRST_SIGHT_S, *unmoved), 0, 0, 0)
    return moving if moving.step < run.steps else Mark(0, 0, 0, 0)


def _measure_roofline(result: Result, rates: list[float]) -> Result:
    if rates and not result.errors:
        result.verdict, result.kernel_rate = "reference", sum(rates)
    return result


def _spans(record: Record) -> list[str]:
    return [
        f"{name}: {len(times)} from {min(times):.1f} to {max(times):.1f} s"
        for name, times in sorted(record.moments.items(), key=lambda one: min(one[1]))
    ]


def measure(run: Run, record: Record) -> Result:
    costs = [crash_cost(crash, record.marks) for crash in record.crashes]
    errors = sorted(set(record.errors))
    result = Result(
        run, record.digest, errors, record.pauses, costs, record.timings + _spans(record)
    )
    result.summary = record.summary
    result.crash_parts = crash_parts(record.crashes, record.replays)
    if run.contender == ROOFLINE:
        return _measure_roofline(result, record.kernel_rates)
    marks = sorted(mark for mark in record.marks if mark.pod == 0)
    if errors or not (record.digest or any(mark.step for mark in marks)):
        result.errors = errors or [f"no step within {run.limit} s"]
        return result
    if record.digest:
        result.verdict, result.wall_s = "unchecked", record.digest_at_s
        end_s, steps = record.digest_at_s, record.steps or run.steps
    else:
        result.verdict = "UNFINISHED"
        stuck = run.limit - marks[-1].at_s > STUCK_AFTER_S
        end_s, steps = run.limit if stuck else marks[-1].at_s, marks[-1].step
        unit = "step" if run.counts_steps else "superstep"
        result.errors = [f"at {unit} {steps} when its {run.limit} s were up"]
    if run.workload not in STEPLESS and (record.digest or run.counts_steps):
        first = _first_step(run, marks)
        result.start_s = first.at_s
        result.step_ms = 1000 * max(end_s - first.at_s, 0.001) / max(steps - first.step, 1)
    return result


def _check_digest(result: Result, finished: list[Result]) -> None:
    """Against the calm runs of its job, or failing those, against other contenders."""
    run = result.run
    # Another build may have other arithmetic.
    alike = [
        other
        for other in finished
        if (other.run.job, other.run.steps, other.run.build) == (run.job, run.steps, run.build)
        and other is not result
    ]
    known = {other.digest for other in alike if other.run.is_calm} | {run.digest} - {""}
    if not known and not run.is_calm:
        known = {other.digest for other in alike if other.run.contender != run.contender}
    if known:
        result.verdict = "right" if known == {result.digest} else "WRONG"
    elif run.is_calm:
        result.verdict = "reference"
    elif any(other.digest != result.digest for other in alike):
        result.verdict = "WRONG"


def _ratio(theirs: list[float | None], own: float | None) -> float | None:
    known = list(filter(None, theirs))
    return min(known) / own if known and own else None


def _steps_compare(one: Run, other: Run) -> bool:
    return one.steps == other.steps or one.workload != "basin"  # whose water spreads


def _set_lead(result: Result, timed: list[Result]) -> None:
    run = result.run
    peers = [
        other
        for other in timed
        if other.run.is_mpi
        and (other.run.round, other.run.conditions) == (run.round, run.conditions)
        and _steps_compare(run, other.run)
    ]
    result.lead = _ratio([peer.step_ms for peer in peers], result.step_ms)
    as_long = [peer.wall_s for peer in peers if peer.run.steps == run.steps]
    result.wall_lead = _ratio(as_long, result.wall_s)


def _set_goodput(result: Result, timed: list[Result]) -> None:
    """Against the nearest round that has a bare run."""
    run = result.run
    bare = [o for o in timed if o.run.setting == run.bare.setting and _steps_compare(run, o.run)]
    if bare and run != run.bare:
        nearest = min(bare, key=lambda other: abs(other.run.round - run.round))
        result.goodput = _ratio([nearest.step_ms], result.step_ms)


def _set_roofline(result: Result, before: list[Result], after: list[Result]) -> None:
    run = result.run

    def nearest(others: list[Result]) -> list[float]:
        gauges = [other for other in others if other.run.contender == ROOFLINE]
        rates = [other.kernel_rate for other in gauges if other.run.seats == run.seats]
        return list(filter(None, rates))[:1]

    if not (rates := nearest(before[::-1]) + nearest(after)):
        return
    result.kernel_rate = statistics.mean(rates)
    if run.workload != "basin":  # of whose cells an unknown part takes each step
        result.roofline_ms = 1000 * run.cell_count / result.kernel_rate
        result.roofline_share = _ratio([result.roofline_ms], result.step_ms)


def compare(results: list[Result]) -> None:
    """Checks digests and sets the ratios. The results must be in the order of their runs."""
    finished = [result for result in results if result.wall_s is not None]
    for result in finished:
        _check_digest(result, finished)
    timed = [result for result in results if result.step_ms]
    for place, result in enumerate(results):
        if result.step_ms:
            _set_lead(result, timed)
            _set_goodput(result, timed)
        if result.step_ms and result.run.workload in KERNELS:
            _set_roofline(result, results[:place], results[place:])
