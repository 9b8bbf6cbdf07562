"""Floods with no closed form, against two Godunov solvers that share no code with the model.

The limits are about 1.2 times the worst of ten seeds. All three schemes err on these coarse cells,
and come nearer with --flood-refine. A scheme with no advection misses each limit.
"""

import json
import subprocess

import numpy as np
import pytest

from flood_physics.cases import hills, misfit
from flood_physics.lab import Lab, check, small
from local_cluster import program

MANNING = 0.03


def godunov(order, grid, duration, bed, depth, gain, is_held):
    """The final and the greatest depths. `gain` is in m/s."""
    arrays = dict(bed=np.nan_to_num(bed, nan=1e30), depth=depth, gain=gain, is_held=is_held)
    task = dict(order=order, columns=bed.shape[1] + 2, cell_size=grid.cell, duration=duration)
    for name, cells in arrays.items():
        task[name] = np.pad(cells, 1, constant_values=1e30 * (name == "bed")).ravel().tolist()
    text = json.dumps(task | dict(manning=MANNING))
    answer = json.loads(subprocess.check_output(program("flood-godunov"), input=text, text=True))
    return [
        np.reshape(answer[name], np.add(bed.shape, 2))[1:-1, 1:-1] for name in ("depth", "peak")
    ]


def compare(lab, order, grid, duration, bed, limit, depth=None, source=None, held=None):
    """`source` is a box and its discharge, and `held` is a mask and its level."""
    depth, gain, is_held = 0 * grid.x if depth is None else depth, 0 * grid.x, grid.x < 0
    forcing = {}
    if source:
        (west, south, east, north), discharge = source
        inside = (grid.x > west) & (grid.x < east) & (grid.y > south) & (grid.y < north)
        gain = inside * discharge / inside.sum() / grid.cell**2
        forcing["inflow"] = [dict(box=source[0], discharge=discharge)]
    if held:
        is_held, level = held
        depth = np.where(is_held, np.maximum(level - bed, 0), depth)
        forcing["level"] = [dict(mask=is_held, level=level)]
    out = lab.run(
        grid, terrain=bed, manning=MANNING, duration=duration, initial_depth=depth, **forcing
    )
    final, peak = godunov(order, grid, duration, bed, depth, gain, is_held)
    flooded = depth == 0  # the rest would flatter the misfit
    for name, ours, theirs in ("final", out.depth, final), ("peak", out.peak, peak):
        ours, theirs = ours[flooded], theirs[flooded]
        yield small(f"misfit of {name} depths, %", misfit(ours, theirs, theirs), limit)


def dam_in_a_winding_valley(lab, order):
    grid = lab.grid(120, 50, 10)
    aside = grid.y - 250 - lab.pick(60, 100) * np.sin(grid.x / lab.pick(100, 140))
    bed = 100 - lab.pick(0.005, 0.015) * grid.x + (aside / 40) ** 2
    lake = np.maximum(110 - bed, 0) * (grid.x < 300)
    return compare(lab, order, grid, 120, bed, 15, depth=lake)


def river_over_hummocks(lab, order):
    grid = lab.grid(100, 50, 1)
    bed = 20 - lab.pick(0.002, 0.01) * grid.x + hills(lab, grid, 0.15)
    source = [0, 15, 5, 35], lab.pick(15, 25)
    return compare(lab, order, grid, 100, bed, 6, source=source)


def sea_through_a_breach_into_a_town(lab, order):
    grid = lab.grid(90, 60, 2)
    bed = 4.0 * (abs(grid.x - 40) < 4) * (abs(grid.y - 60) > lab.pick(12, 18))
    for x in 80, 115, 150:
        for y in 20, 60, 100:
            s, across = grid.axes(lab.angle(), (x + lab.pick(-5, 5), y + lab.pick(-5, 5)))
            bed[(abs(s) < 8) & (abs(across) < 8)] = np.nan
    sea = lab.pick(1, 2)
    return compare(lab, order, grid, 90, bed, 15, sea * (grid.x < 36), held=(grid.x < 2, sea))


@pytest.mark.parametrize("order", [1, 2])
@pytest.mark.parametrize(
    "case", [dam_in_a_winding_valley, river_over_hummocks, sea_through_a_breach_into_a_town]
)
def test_the_model_agrees_with_a_godunov_solver(tmp_path, pytestconfig, case, order, seed):
    lab = Lab(tmp_path, f"{case.__name__} {seed}", pytestconfig.getoption("--flood-refine"))
    check(case(lab, order))
