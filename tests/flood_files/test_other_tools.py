"""The Zarr stores open rightly in GDAL and xarray."""

import numpy as np
import pytest
import xarray
from osgeo import gdal

from flood_scenarios import write_raster
from local_cluster import program, run

# The second system lists its northing first.
SYSTEMS = pytest.mark.parametrize("epsg, west", [(32631, 500_000), (31467, 3_500_000)])


def forecast(folder, epsg=32631, west=500_000, keys=""):
    write_raster(folder / "bed.tif", np.zeros((8, 12)), (west, 10, 0, 5_700_080, 0, -10), epsg)
    (folder / "lake.toml").write_text(
        'terrain = "bed.tif"\nmanning = 0.03\ninitial_level = 1\n'
        f"duration = 60\ngauge_every = 30\nframe_every = 30\n{keys}"
    )
    result = run(program("polder-flood"), folder / "lake.toml", "--out", folder / "out")
    assert result.status == 0, result.stderr
    return folder / "out"


def on_the_globe(name):
    return gdal.Warp("", str(name), format="MEM", dstSRS="EPSG:4326").GetGeoTransform()


@SYSTEMS
def test_gdal_warps_each_store_to_the_terrains_place(tmp_path, epsg, west):
    out = forecast(tmp_path, epsg, west)
    place = pytest.approx(on_the_globe(tmp_path / "bed.tif"), abs=1e-7)
    for store, array in ("results", "final_depth"), ("state", "depth"), ("frames", "depth:1"):
        assert on_the_globe(f'ZARR:"{out}/{store}.zarr":/{array}') == place, store
    assert on_the_globe(out / "results.zarr/final_depth") == place


@SYSTEMS
@pytest.mark.parametrize("store, array", [("results", "greatest_depth"), ("frames", "depth")])
def test_xarray_writes_netcdf_that_keeps_its_place(tmp_path, epsg, west, store, array):
    out = forecast(tmp_path, epsg, west, "start = 2024-07-01T12:00:00Z")
    xarray.open_zarr(out / f"{store}.zarr").to_netcdf(tmp_path / "copy.nc")
    assert (xarray.open_dataset(tmp_path / "copy.nc")[array] == 1).all()
    place = pytest.approx(on_the_globe(tmp_path / "bed.tif"), abs=1e-7)
    assert on_the_globe(f'NETCDF:"{tmp_path}/copy.nc":{array}') == place


def test_frames_have_dates_beside_their_seconds(tmp_path):
    out = forecast(tmp_path, keys="start = 2024-07-01T14:00:00+02:00")
    depth = xarray.open_zarr(out / "frames.zarr").depth
    assert list(depth.time) == [0, 30, 60]
    seconds = (depth.date.values - np.datetime64("2024-07-01T12:00")) / np.timedelta64(1, "s")
    assert list(seconds) == [0, 30, 60]


def test_frames_with_no_start_have_no_dates(tmp_path):
    assert set(xarray.open_zarr(forecast(tmp_path) / "frames.zarr").data_vars) == {"depth"}
    assert "date" not in xarray.open_zarr(tmp_path / "out/frames.zarr").variables
