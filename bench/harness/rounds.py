"""The order of play: contenders take turns, because machines drift."""

import dataclasses

from .runs import KERNELS, ROOFLINE, Run


def with_references(runs: list[Run]) -> list[Run]:
    """Puts a failure-free run before each run that has nothing to be checked against."""
    known = {(run.job, run.steps, run.build) for run in runs if run.is_calm}
    complete = []
    for run in runs:
        if not run.digest and (run.job, run.steps, run.build) not in known:
            known.add((run.job, run.steps, run.build))
            complete.append(dataclasses.replace(run.bare, rounds=1))
        complete.append(run)
    return complete


def _roofline_of(run: Run, seconds: float) -> Run:
    return Run(
        *(ROOFLINE, run.size, run.workload, "none", run.shape),
        *(run.machines, 0, run.cores, run.cores, run.cells),
        limit=round(seconds) + 30,
        arguments=f"--seconds {seconds}",
    )


def in_rounds(runs: list[Run], rounds: int, roofline_s: float) -> list[Run]:
    """Each round has the next seed, and reverses the order. Kernel rates are measured between."""
    needed = {run.seats: run for run in runs if run.workload in KERNELS and roofline_s}
    rooflines = [_roofline_of(run, roofline_s) for run in needed.values()]
    order = [*rooflines]
    for number in range(rounds):
        for run in runs[:: -1 if number % 2 else 1]:
            if number < (run.rounds or rounds):
                order.append(dataclasses.replace(run, round=number, seed=run.seed + number))
        order += rooflines
    return order
