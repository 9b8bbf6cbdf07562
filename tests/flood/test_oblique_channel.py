"""A straight, walled channel at an angle to the grid settles near its normal depth."""

import numpy as np
import pytest

from flood_scenarios import NODATA, gauge_series, write_raster
from local_cluster import program, run

ROWS, CELL, SLOPE, MANNING, NORMAL_DEPTH, DURATION = 400, 16.0, 4e-4, 0.03, 2.0, 20_000
GAUGE_ROW = 60


def settle(folder, width, drift, time_step=None):
    """The last depth and the mean step, in a channel that moves `drift` cells east in each row."""
    rows, columns = np.indices((ROWS, int(ROWS * drift) + width))
    stretch = np.hypot(1, drift)
    bed = 20 - SLOPE * CELL * (rows + drift * columns) / stretch
    across = columns - np.floor(drift * rows)
    inside = (across >= 0) & (across < width)
    place = (500_000, CELL, 0, 5_700_000, 0, -CELL)
    write_raster(folder / "bed.tif", np.where(inside, bed, NODATA), place)
    write_raster(folder / "depth.tif", inside * NORMAL_DEPTH, place)

    west, north = place[0], place[3]
    flow = NORMAL_DEPTH ** (5 / 3) * SLOPE**0.5 / MANNING
    (folder / "scenario.toml").write_text(
        f"""
        terrain = "bed.tif"
        initial_depth = "depth.tif"
        manning = {MANNING}
        duration = {DURATION}
        {f"time_step = {time_step}" if time_step else ""}
        [[inflow]]
        box = [{west}, {north - CELL}, {west + width * CELL}, {north}]
        discharge = {flow * width * CELL / stretch}
        [[level]]
        edge = "south"
        level = {bed[-1][inside[-1]].mean() + NORMAL_DEPTH}
        [[gauge]]
        name = "g"
        x = {west + (int(drift * GAUGE_ROW) + width // 2 + 0.5) * CELL}
        y = {north - (GAUGE_ROW + 0.5) * CELL}
        """
    )
    result = run(program("polder-flood"), folder / "scenario.toml", "--out", folder / "out")
    assert result.status == 0, result.stderr
    steps = int(result.stdout.split()[1])
    return gauge_series(folder / "out", "g", "depth")[1, -1], DURATION / steps


@pytest.mark.parametrize("drift", [0, 0.3, 0.7, 1])
@pytest.mark.parametrize("width, limit", [(4, 0.17), (16, 0.04)])
def test_the_depth_is_normal_whatever_the_step(tmp_path, width, limit, drift):
    depth, step = settle(tmp_path, width, drift)
    finer, _ = settle(tmp_path, width, drift, step / 4)
    assert depth == pytest.approx(NORMAL_DEPTH, rel=limit)
    assert abs(finer - depth) < 0.01


@pytest.mark.xfail(
    strict=True, reason="the raster has a neck of one cell at each step of its walls"
)
def test_a_ditch_of_two_cells_has_its_normal_depth(tmp_path):
    assert settle(tmp_path, 2, 0.7)[0] == pytest.approx(NORMAL_DEPTH, rel=0.17)
