"""No valley that water gets to is dammed at the rim in silence."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Grids, Lab


def two_valleys(grid):
    banks = np.minimum(20 + 0.04 * abs(grid.y - 295), 26 + 0.04 * abs(grid.y - 745))
    return dict(terrain=banks - 0.01 * grid.x, manning=0.04, duration=10)


@pytest.mark.parametrize("is_live", [False, True])
def test_a_valley_that_gets_only_rain_needs_an_outflow(tmp_path, is_live):
    lab, grid = Lab(tmp_path), Grid(120, 90, 10)
    radar = {"file": Grids([0, 600], np.full((2, 90, 120), 40.0), "mm/h"), "live": True}
    keys = two_valleys(grid) | {"rain": [{"rate": radar if is_live else 40}]}
    lower = {"box": [1190, 0, 1200, 500]}
    assert "box = [1140, 690, 1250, 800]" in lab.refusal(grid, **keys, outflow=[lower])
    lab.run(grid, **keys, outflow=[lower, {"box": [1140, 690, 1250, 800]}])
    lab.run(grid, **keys, outflow=[lower | {"spillway": True}])
    lab.run(grid, **keys)


def test_a_valley_that_gets_no_water_needs_none(tmp_path):
    grid, south = Grid(120, 90, 10), [0, 0, 1200, 500]
    outflow = {"edge": "east", "box": south}
    Lab(tmp_path).run(
        grid, **two_valleys(grid), rain=[{"rate": 40, "box": south}], outflow=[outflow]
    )


def test_a_river_is_followed_through_a_lake_of_over_a_million_cells(tmp_path):
    lab, grid = Lab(tmp_path), Grid(1500, 1400, 1)
    x, y = grid.x, grid.y
    bed = np.where((abs(x - 570) < 550) & (abs(y - 570) < 550), 9.5, 20)
    below = 10 - 0.01 * (x - 1120) + 0.2 * np.maximum(abs(y - 570) - 20, 0)
    bed = np.where(x >= 1120, np.minimum(bed, below), bed)
    keys = dict(
        terrain=np.minimum(bed, 15 - 0.01 * x + 0.3 * np.maximum(abs(y - 1300) - 10, 0)),
        manning=0.035,
        duration=1,
        inflow=[{"x": 100, "y": 570, "radius": 30, "discharge": 25}],
    )
    assert "x = 1499.5" in lab.refusal(grid, **keys, outflow=[{"box": [1490, 1200, 1500, 1400]}])
    lab.run(grid, **keys, outflow=[{"edge": "east"}])
