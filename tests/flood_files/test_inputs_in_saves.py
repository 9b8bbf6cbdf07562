"""What a save holds of a forecast's files. The land is dry, so its cells take no room."""

import numpy as np
import pytest
from osgeo import gdal

from flood_scenarios import CELL, NORTH, WEST, write_raster
from local_cluster import program, wait_until

SIDE = 500
TILE_BYTES = 8 * SIDE * SIDE


@pytest.mark.parametrize("tiles, copies", [(2, 2), (17, 0)])
def test_tiles_are_saved_once_and_only_of_a_small_mosaic(tmp_path, start_job, tiles, copies):
    paths = [str(tmp_path / f"{number}.tif") for number in range(tiles)]
    for number, path in enumerate(paths):
        heights = np.random.default_rng(number).random((SIDE, SIDE))
        write_raster(path, heights, (WEST + number * SIDE * CELL, CELL, 0, NORTH, 0, -CELL))
    gdal.BuildVRT(str(tmp_path / "dem.vrt"), paths).FlushCache()
    scenario = tmp_path / "scenario.toml"
    scenario.write_text('terrain = "dem.vrt"\nmanning = 0.04\nduration = 5\n')
    forecast = program("polder-flood"), scenario, "--out", tmp_path / "out", "--no-rasters"
    job = start_job("--shape 12 --local 3 --save-every job=1", *forecast)

    def saves_of_loaded_land():
        return [one for one in job.events() if one["kind"] == "save" and one["superstep"] >= 3]

    assert round(wait_until(saves_of_loaded_land, "a save")[0]["bytes"] / TILE_BYTES) == copies
