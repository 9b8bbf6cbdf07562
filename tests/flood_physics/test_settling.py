"""What is left of a disturbance after a long time."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, check, small


@pytest.mark.parametrize("draw", [6, 20, 23])
def test_water_in_deep_pits_comes_to_rest(tmp_path, draw):
    """Of the first 24 draws, these swing the most after 1,000 s."""
    lab, grid = Lab(tmp_path), Grid(30, 30, 2)
    bed = 1 - 21 * np.random.default_rng(draw).random((30, 30))
    lake = np.maximum(np.where(grid.x > 40, -3.3, -13.7) - bed, 0)
    first = lab.run(grid, terrain=bed, manning=0.01, initial_depth=lake, duration=10_000)
    state = {"file": str(first.folder / "state.zarr"), "keep_peaks": False}
    later = lab.run(grid, terrain=bed, manning=0.01, initial_state=state, duration=10_030)
    check([small("swing", (later.peak - first.depth).max(), 0.002)])


def test_an_outlet_that_hovers_at_a_power_of_two_keeps_the_balance(tmp_path):
    lab, grid, figures = Lab(tmp_path), Grid(40, 3, 2), []
    for depth in np.linspace(0.24, 0.249, 10):
        out = lab.run(
            grid,
            terrain=-grid.x / 100,
            manning=0.03,
            duration=3000,
            time_step=0.05,
            inflow=[{"box": grid.edge("west"), "discharge": 20 * depth ** (5 / 3)}],
            outflow=[{"edge": "east"}],
        )
        error, inflow = (out.series("balance", key).values[-1] for key in ("error", "inflow"))
        figures.append(small("error", abs(error) / inflow, 1e-8))
    check(figures)
