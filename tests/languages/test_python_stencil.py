"""Stencils in Python: every rule against an undivided run, and each misuse."""

import numpy as np
import pytest

from scripted import PROTECTED, PYTHON_ENV, finish_through_a_crash, script

# A blot spreads from a cell that is stirred, over ground that differs everywhere. Zeros rest.
ROWS, COLUMNS, ROUNDS, STEPS, STIRRED = 203, 170, 40, 9, (150, 20)
RULE = """
def ground_of(box):
    y, x = np.ogrid[box]
    return 1 + (y * 7 + x) % 5
def spread(now, ground):
    now = now * ground
    return (now[2:-2, 2:-2] + now[:-4, 2:-2] + now[4:, 1:-3] + now[2:-2, 4:]) % 1009
"""
PROGRAM = f"""
{RULE}
plate = polder.Stencil(job, "plate", ({ROWS}, {COLUMNS}), 2, **OPTIONS)
blot, peak = plate.field(np.int64), plate.record(np.int16)
ground = plate.constant(np.int8, ground_of, outside=3)
watched, totals = job.state("watched", np.int64), [job.state(name, np.int64) for name in "abc"]
seen = []

def kernel(cells):
    new = cells.write(blot)
    new[...] = spread(cells.read(blot), cells.read(ground))
    if cells.step == 2:
        y, x = np.ogrid[cells.box]
        new += (y == {STIRRED[0]}) & (x == {STIRRED[1]})
    highest = cells.update(peak)
    highest[...] = np.maximum(highest, new[cells.owned_in_box])

def settle(step):
    step.set(watched, step.get(watched) + sum(seen))
    seen.clear()

for report in job.supersteps({ROUNDS}):
    for step in job.once():
        plate.keep(step)
    plate.advance(3, lambda cells: cells.write(blot).fill(7))
    for step in job.once():
        plate.revert(step)
    plate.advance(
        {STEPS},
        kernel,
        rests=lambda cells: not cells.read(blot).any(),
        prepare=lambda box, first, end: [np.s_[150:151, 20:21]] if first <= 2 < end else [],
        watches=lambda step: step % 4 == 1,
        watch=lambda cells: seen.append(cells.read(blot).sum()),
        settle=settle,
    )
    for step in job.once():
        own = plate.own(step)
        step.sum(totals[0], own.read(blot) * ground_of(own.box))
        step.sum(totals[1], own.update(peak))
        step.sum(totals[2], step.get(watched))
    if job.rank == 0:
        report.print(*map(report.get, totals))
"""


def undivided_lines():
    rule: dict = {"np": np}
    exec(RULE, rule)
    ground = rule["ground_of"](np.s_[0:ROWS, 0:COLUMNS])
    blot = peak = np.zeros((ROWS, COLUMNS), np.int64)
    watched, lines = 0, []
    for _ in range(ROUNDS):
        for step in range(STEPS):
            blot = rule["spread"](np.pad(blot, 2), np.pad(ground, 2, constant_values=3))
            blot[STIRRED] += step == 2
            peak = np.maximum(peak, blot)
            watched += blot.sum() * (step % 4 == 1)
        lines.append(f"{(blot * ground).sum()} {peak.sum()} {watched}")
    return lines


@pytest.mark.parametrize("options", [{}, {"threads": True}, {"exchange_every": 4}], ids=str)
def test_all_rules_give_the_undivided_result(run_script, options):
    result = run_script(f"OPTIONS = {options}\n{PROGRAM}")
    assert result.stdout.splitlines() == undivided_lines(), result.stderr


def test_all_rules_survive_a_crash(start_job, tmp_path):
    command = script(tmp_path, f"OPTIONS = {{}}\n{PROGRAM}")
    job = start_job(PROTECTED + " --save-every job=5", *command, env=PYTHON_ENV)
    assert finish_through_a_crash(job).stdout.splitlines() == undivided_lines()


def test_a_periodic_grid_wraps_around(run_script):
    result = run_script(
        """
        ring = polder.Stencil(job, "ring", (30, 40), 1, periodic=(False, True))
        marks = ring.field(np.int64)
        def shift(cells):
            cells.write(marks)[...] = cells.read(marks)[1:-1, :-2]
        for step in job.once():
            step.put(marks, (7, 35), 1)
        ring.advance(50, shift)
        for step in job.once():
            if step.rank == 0:
                step.print(np.argwhere(step.get(marks, np.s_[:, :])).tolist())
        """
    )
    assert result.stdout == "[[7, 5]]\n", result.stderr


def test_a_link_delivers_each_value_once_through_a_crash(start_job, tmp_path):
    body = f"""
        basin = polder.Stencil(job, "basin", (60, 60), 1)
        water = basin.field(np.int64)
        pump = basin.network(np.int64, "pump", [(2, 3), (57, 50)], [(0, 1, 70)])
        def kernel(cells):
            cells.write(water)[...] = cells.read(water)[1:-1, 1:-1]
            for node in cells.nodes(pump):
                node.set(node.value + 1)
                if node.number == 1:
                    cells.write(water)[node.cell_in_box] += node.heard(0)
        for report in job.supersteps({ROUNDS}):
            basin.advance({STEPS}, kernel)
            if job.rank == 0:
                report.print(report.get(water, (57, 50)))
        """
    job = start_job(PROTECTED + " --save-every job=5", *script(tmp_path, body), env=PYTHON_ENV)
    arrived = [sum(range(STEPS * (done + 1) - 70 + 1)) for done in range(ROUNDS)]
    assert finish_through_a_crash(job).stdout.split() == list(map(str, arrived))


PLATE = """
plate = polder.Stencil(job, "plate", (40, 40), 1, threads=True)
heat, peak, kept = plate.field(np.float32), plate.record(np.float32), []
def kernel(cells):
    cells.write(heat)[...] = 1
"""
OWN = "for step in job.once():\n    own = plate.own(step)\n"
MISUSES = {
    "plate.advance(2, lambda cells: 1 / 0)": "ZeroDivisionError",
    "plate.advance(2, kernel, rests=lambda cells: cells.read(heat) == 0)": "is ambiguous",
    "plate.advance(2, lambda cells: None)": "must write every field",
    "plate.advance(2, lambda cells: cells.read(heat).fill(1))": "read-only",
    "plate.advance(2, lambda cells: cells.write(peak))": "of type Field, not Record",
    "plate.advance(2, kernel, rests=kernel)": "only a kernel",
    "plate.advance(2, kernel, rests=lambda cells: cells.update(peak))": "not depend on a record",
    "plate.advance(2, kernel, prepare=lambda *_: [np.s_[0:1]])": "has 2 slices",
    "plate.advance(2, lambda cells: kept.append(cells.write(heat)[1:]))": "outlived its callback",
    "plate.advance(2, lambda cells: kept.append(cells.write(heat)))\nkept and kept[0] + 1": (
        "view used after its superstep"
    ),
    "plate.advance(2, lambda c: (kernel(c), kept.append(c)))\nkept and kept[0].read(heat)": (
        "used after its callback"
    ),
    OWN + "own.read(heat)": "used after its callback or superstep",
    OWN + "    cells = own.write(heat)[1:]\ncells + 1": "view used after its superstep",
    OWN + "    kept.append(own.read(heat)[1:])": "outlived the last superstep",
    OWN + "    plate.keep(step)\n    plate.revert(step)\n    own.read(heat)": "used after its",
    "b = polder.Stencil(job, 'b', (9, 9), 1)\nb.field(int)\nb.advance(1, kernel)": "of stencil 'b'",
    "polder.Stencil(job, 'line', (9,), 1)": "two or three dimensions",
    "plate.constant(np.int8, lambda box: 0.5)\nplate.advance(2, kernel)": "expected integers",
}


@pytest.mark.parametrize("misuse", MISUSES)
def test_a_misuse_ends_the_job_with_its_reason(run_script, misuse):
    result = run_script(PLATE + misuse)
    assert result.status == 1 and MISUSES[misuse] in result.stderr, result.stderr
