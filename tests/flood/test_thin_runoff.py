"""A film of rain on large cells has its whole discharge with short steps too."""

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, read_table, write_raster
from local_cluster import program, run

CELL, ROWS, ABOVE, RAIN = 30, 4, 4, 20
FEW_GRAINS = pytest.mark.xfail(strict=True, reason="thin-runoff-on-large-cells-reads-low")


@pytest.mark.parametrize("step", [1, 0.5, pytest.param(0.1, marks=FEW_GRAINS)])
def test_all_rain_above_a_line_crosses_it(tmp_path, step):
    bed = np.tile(100 - 0.02 * CELL * np.arange(20), (ROWS, 1))
    write_raster(tmp_path / "bed.tif", bed, (WEST, CELL, 0, NORTH, 0, -CELL))
    road = WEST + ABOVE * CELL
    (tmp_path / "scenario.toml").write_text(
        f"""
        terrain = "bed.tif"
        manning = 0.03
        duration = 7200
        time_step = {step}
        [[rain]]
        rate = {RAIN}
        [[outflow]]
        edge = "east"
        [[line]]
        name = "road"
        points = [[{road}, {NORTH}], [{road}, {NORTH - ROWS * CELL}]]
        """
    )
    run(program("polder-flood-serial"), tmp_path / "scenario.toml", "--out", tmp_path / "out")
    discharge = abs(float(read_table(tmp_path / "out/discharges.csv")[-1]["discharge"]))
    assert discharge == pytest.approx(RAIN / 3.6e6 * ABOVE * ROWS * CELL**2, rel=0.03)
