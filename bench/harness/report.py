"""Turns records into figures, checks digests, and compares runs."""

import dataclasses
import statistics
from dataclasses import dataclass
from typing import Literal

from .record import Crash, Mark, Record
from .runs import FLOODS, STEPLESS, Run

# Those in capitals make the command fail.
Verdict = Literal["right", "reference", "unchecked", "WRONG", "UNFINISHED", "FAILED"]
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
    verdict: Verdict = "FAILED"
    wall_s: float | None = None  # from the launch to the digest
    start_s: float | None = None  # from the launch until it was first seen stepping
    step_ms: float | None = None  # over the rest, faults included
    cell_updates_per_s: float | None = None
    goodput: float | None = None  # by wall time, so only against runs of as many steps
    step_goodput: float | None = None  # by step time, against runs of any length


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


def _steps_done(run: Run, mark: Mark) -> int:
    if run.is_polder and run.workload in FLOODS:
        # Its pods also spend supersteps on their rings. The job's first one only sets up.
        return max(mark.job_superstep - 1, 0) * run.exchange
    return mark.step


def measure(run: Run, record: Record) -> Result:
    costs = [crash_cost(crash, record.marks) for crash in record.crashes]
    result = Result(run, record.digest, record.errors, record.pauses, costs, record.timings)
    moving = sorted(mark for mark in record.marks if mark.pod == 0 and mark.step)
    if record.errors or not (record.digest or moving):
        result.errors = sorted(set(record.errors)) or [f"no step within {run.limit} s"]
        return result
    first = moving[0] if moving and moving[0].step < run.steps else Mark(0, 0, 0, 0)
    if record.digest:
        result.verdict, result.wall_s = "unchecked", record.digest_at_s
        end_s, steps = record.digest_at_s, run.steps
    else:
        result.verdict = "UNFINISHED"
        stuck = run.limit - moving[-1].at_s > STUCK_AFTER_S
        end_s, steps = run.limit if stuck else moving[-1].at_s, _steps_done(run, moving[-1])
        result.errors = [f"at step {steps} when its {run.limit} s were up"]
    if run.workload in STEPLESS:
        return result
    result.start_s = first.at_s
    result.step_ms = 1000 * max(end_s - first.at_s, 0.001) / max(steps - first.step, 1)
    if run.workload in FLOODS:
        result.cell_updates_per_s = run.cells**2 / result.step_ms * 1000
    return result


def _check_digest(result: Result, calm: list[Result]) -> None:
    known = {other.digest for other in calm if other is not result}
    known |= {result.run.digest} - {""}
    if known:
        result.verdict = "right" if known == {result.digest} else "WRONG"
    elif result in calm:
        result.verdict = "reference"


def _ratio(fastest: list[float | None], own: float | None) -> float | None:
    return min(filter(None, fastest)) / own if fastest and own else None


def compare(results: list[Result]) -> None:
    """Checks each run against the runs of the same job that had no faults."""
    timed = [result for result in results if result.verdict != "FAILED"]
    for result in timed:
        run = result.run
        calm = [other for other in timed if other.run.job == run.job and other.run.is_calm]
        as_long = [other for other in calm if other.digest and other.run.steps == run.steps]
        if result.digest:
            _check_digest(result, as_long)
        if not result.step_ms:
            continue
        bare = [
            other
            for other in calm
            if other.run.contender in ("unprotected", "nested") and other.run.setting == run.setting
        ]
        result.goodput = _ratio([other.wall_s for other in bare if other in as_long], result.wall_s)
        result.step_goodput = _ratio([other.step_ms for other in bare], result.step_ms)


def _show(value: float | None, form: str) -> str:
    return "-" if value is None else format(value, form)


def _spread(name: str, values: list[float | None]) -> str:
    known = [value for value in values if value is not None]
    if not known:
        return f"{name}: not seen"
    return f"{name}: p50 {statistics.median(known):.2f} s, worst {max(known):.2f} s of {len(known)}"


def describe(result: Result) -> list[str]:
    run = result.run
    lines = [
        f"{run.label}: seed {run.seed}, {run.steps} steps, exchange every {run.exchange}, "
        f"{run.machines} machines" + ("" if run.is_polder else f" of {run.ranks} ranks"),
        f"digest {result.digest or '-'} {result.verdict}; "
        f"{result.pauses} pauses, {len(result.crashes)} crashes",
        f"wall {_show(result.wall_s, '.2f')} s, start {_show(result.start_s, '.2f')} s, "
        f"step {_show(result.step_ms, '.3f')} ms, "
        f"{_show(result.cell_updates_per_s, '.3g')} cell updates/s, "
        f"goodput {_show(result.goodput, '.1%')} ({_show(result.step_goodput, '.1%')} by step)",
    ]
    if result.crashes:
        lines.append(_spread("until stepping", [cost.until_stepping_s for cost in result.crashes]))
        lines.append(_spread("lost to a crash", [cost.lost_s for cost in result.crashes]))
    lines += result.timings + [f"error: {error}" for error in result.errors[:3]]
    return [lines[0], *(f"  {line}" for line in lines[1:])]


def as_json(results: list[Result]) -> list[dict[str, object]]:
    return [dataclasses.asdict(result) for result in results]
