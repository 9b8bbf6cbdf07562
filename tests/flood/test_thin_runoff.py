"""A film of rain has its whole discharge with short steps too."""

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, read_table, write_raster
from local_cluster import program, run

CELL, ROWS, ABOVE, RAIN = 30, 4, 4, 20


def share_of_rain_above(tmp_path, cell, above, rain, setting):
    road = WEST + above
    (tmp_path / "scenario.toml").write_text(
        f"""
        terrain = "bed.tif"
        manning = 0.03
        duration = 7200
        {setting}
        [[rain]]
        rate = {rain}
        [[outflow]]
        edge = "east"
        [[line]]
        name = "road"
        points = [[{road}, {NORTH}], [{road}, {NORTH - ROWS * cell}]]
        """
    )
    run(program("polder-flood-serial"), tmp_path / "scenario.toml", "--out", tmp_path / "out")
    discharge = abs(float(read_table(tmp_path / "out/discharges.csv")[-1]["discharge"]))
    return discharge / (rain / 3.6e6 * above * ROWS * cell)


@pytest.mark.parametrize("step", [1, 0.5, 0.1])
def test_all_rain_above_a_line_crosses_it(tmp_path, step):
    bed = np.tile(100 - 0.02 * CELL * np.arange(20), (ROWS, 1))
    write_raster(tmp_path / "bed.tif", bed, (WEST, CELL, 0, NORTH, 0, -CELL))
    share = share_of_rain_above(tmp_path, CELL, ABOVE * CELL, RAIN, f"time_step = {step}")
    assert share == pytest.approx(1, rel=0.03)


@pytest.mark.parametrize("cell, slope, rain", [(2, 0.02, 20), (5, 0.002, 5)])
def test_a_pond_that_shortens_the_chosen_step_lowers_no_discharge(tmp_path, cell, slope, rain):
    above = 20
    bed = np.tile(100 - slope * cell * np.arange(above // cell + 5), (ROWS + 2, 1))
    bed[ROWS:], bed[-1, 0] = np.nan, 50
    for name, values in ("bed.tif", bed), ("pond.tif", 2.0 * (bed == 50)):
        write_raster(tmp_path / name, values, (WEST, cell, 0, NORTH, 0, -cell))
    share = share_of_rain_above(tmp_path, cell, above, rain, 'initial_depth = "pond.tif"')
    assert share == pytest.approx(1, rel=0.03)
