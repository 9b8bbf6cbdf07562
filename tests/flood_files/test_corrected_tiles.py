"""The command of a finished forecast runs it again if any file of its terrain has changed."""

import numpy as np
import pytest
from osgeo import gdal

from flood_scenarios import CELL, NORTH, WEST, write_raster
from local_cluster import program


def write_tile(folder, number, height):
    path = folder / f"{number}.tif"
    west, north = WEST + number % 9 * 2 * CELL, NORTH - number // 9 * 2 * CELL
    write_raster(path, np.full((2, 2), height), (west, CELL, 0, north, 0, -CELL))
    return str(path)


def assert_runs_again(folder, start_job, terrain, correct, look=None):
    path = folder / "scenario.toml"
    path.write_text(f'terrain = "{terrain}"\nmanning = 0.04\nduration = 1\ninitial_level = 3\n')
    command = "--shape 2", program("polder-flood"), path, "--out", folder / "out"
    job = start_job(*command)
    before = job.finish().digest
    if look:
        look()
        assert "already finished" in start_job(*command, directory=job.directory).finish().stderr
    correct()
    again = start_job(*command, directory=job.directory).finish()
    assert "digest" in again.stdout and again.digest != before


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_corrected_tile(tmp_path, start_job, is_nested):
    parts = [write_tile(tmp_path, number, 1.0) for number in range(72)]
    if is_nested:
        gdal.BuildVRT(str(tmp_path / "inner.vrt"), parts[:9]).FlushCache()
        parts = [str(tmp_path / "inner.vrt")]
    gdal.BuildVRT(str(tmp_path / "dem.vrt"), parts).FlushCache()
    assert_runs_again(tmp_path, start_job, "dem.vrt", lambda: write_tile(tmp_path, 4, 2.0))


CORRECTIONS = {
    "scale": lambda band: band.SetScale(0.3048),
    "offset": lambda band: band.SetOffset(1),
    "unit": lambda band: band.SetUnitType("ft"),
}


@pytest.mark.parametrize("what", CORRECTIONS)
def test_a_correction_in_a_side_file(tmp_path, start_job, what):
    path = str(tmp_path / "dem.asc")
    gdal.Translate(path, write_tile(tmp_path, 0, 1.0)).FlushCache()

    def correct():
        raster = gdal.Open(path)
        CORRECTIONS[what](raster.GetRasterBand(1))

    def show_in_a_gis():
        gdal.Info(path, stats=True)
        assert "STATISTICS" in (tmp_path / "dem.asc.aux.xml").read_text()

    look = show_in_a_gis if what == "offset" else None
    assert_runs_again(tmp_path, start_job, "dem.asc", correct, look)


NOTES = '<PAMDataset><PAMRasterBand band="{}">{}</PAMRasterBand></PAMDataset>'
SCALE = "<Scale>0.5</Scale>"


@pytest.mark.parametrize("edited", [NOTES.format(1, f"<!-- {SCALE} -->"), NOTES.format(2, SCALE)])
def test_a_side_file_that_is_edited_by_hand(tmp_path, start_job, edited):
    gdal.Translate(str(tmp_path / "dem.asc"), write_tile(tmp_path, 0, 1.0)).FlushCache()
    notes = tmp_path / "dem.asc.aux.xml"
    notes.write_text(NOTES.format(1, SCALE))
    assert_runs_again(tmp_path, start_job, "dem.asc", lambda: notes.write_text(edited))
