"""Slow water takes strides of several steps. A given time step has none."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab


@pytest.mark.parametrize("width", [1, 2, 5])
def test_ripples_die_where_strides_of_all_lengths_meet(tmp_path, width):
    """Steps of two lengths can pump each other. No friction hides that here."""
    grid, draw = Grid(40, 40, 10), np.random.default_rng(width)
    depth = np.kron(8 * 0.01 ** draw.random((40 // width,) * 2), np.ones((width, width)))
    ripples = draw.normal(0, 0.002, depth.shape)
    out = Lab(tmp_path).run(
        grid, terrain=-depth, initial_depth=depth + ripples, manning=1e-4, duration=10_000
    )
    assert (out.peak - depth).max() < 2 * ripples.max()
    assert (out.depth - depth).std() < 0.2 * ripples.std()


def test_runoff_beside_a_deep_lake_is_as_with_every_step(tmp_path):
    grid, lab = Grid(90, 30, 5), Lab(tmp_path)
    hill = 0.02 * (250 - grid.x) + 0.03 * abs(grid.y - 75)
    scenario = dict(
        terrain=np.where(grid.x < 250, hill, -20),
        initial_level=-1,
        manning=0.04,
        duration=1500,
        gauge_every=30,
        rain=[dict(rate=80)],
        line=[dict(name="foot", points=[[240, 150], [240, 0]])],
    )
    chosen, given = lab.run(grid, **scenario), lab.run(grid, **scenario, time_step=0.2)
    flows = given.line("foot").values
    assert chosen.line("foot").values == pytest.approx(flows, abs=0.01 * flows.max())
    assert chosen.peak == pytest.approx(given.peak, rel=0.02, abs=2e-4)


def test_a_trench_that_rings_as_local_steps_begin_does_not_overshoot(tmp_path):
    grid, lab = Grid(50, 40, 100), Lab(tmp_path)
    bed = -np.random.default_rng(1).uniform(2, 10, grid.x.shape) - 800 * (
        abs(grid.x - grid.y) < 150
    )
    hump = 0.5 * np.exp(-((np.hypot(grid.x - 2000, grid.y - 2000) / 500) ** 2))
    scenario = dict(terrain=bed, initial_depth=hump - bed, manning=0.002, duration=600)
    chosen, given = lab.run(grid, **scenario), lab.run(grid, **scenario, time_step=0.7)
    assert (chosen.peak - given.peak).max() < 0.05
