"""Levels, times and speeds that a scenario may record, and its results as netCDF."""

import netCDF4
import numpy as np
import pytest
import xarray
from osgeo import gdal, osr

from flood_scenarios import CELL, NODATA, NORTH, NORTH_UP, UTM, WEST
from flood_scenarios import gauge_series, read_raster, read_table, write_raster
from local_cluster import program, run, wait_until
from small_flood import GROUND, INFLOW, Folder, gauge

RECORD = '["greatest_level", "peak_time", "time_flooded", "gauge_speed"]'
START = "2024-01-31T18:00:00Z"
LAYERS = "final_depth greatest_depth arrival_time greatest_level peak_time time_flooded".split()
NORMAL_WATER, DEEP_FLOOD = (0xB4, 0xC2, 0xC6), (0x1C, 0x68, 0xBA)


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def dates(seconds):
    return np.datetime64(START[:-1]) + (np.asarray(seconds) * 1000).astype("timedelta64[ms]")


def test_a_held_tide_has_known_levels_and_times(folder):
    """It rises by 1 mm/s to 0.8 m at 800 s, and falls as fast, on ground that is 700 m high."""
    is_held = GROUND != NODATA
    ground = np.where(is_held, GROUND + 700, NODATA)
    ground[0, 0], is_held[0, 0] = 710, False
    write_raster(folder.path / "dem.tif", ground)
    write_raster(folder.path / "sea.tif", 1.0 * is_held)
    (folder.path / "tide.csv").write_text("0,700\n800,700.8\n1600,700\n")
    sections = '[[level]]\nmask = "sea.tif"\nlevel = "tide.csv"\n'
    row, column = np.argwhere(is_held & (GROUND < 0.2))[0]
    for name, level in ('"low"', 700.45), ('"high"', 701):
        sections += gauge(name, WEST + CELL * column + 5, NORTH - CELL * row - 5)
        sections += f"warning_level = {level}\n"
    folder.outcome(sections, duration=1600, gauge_every=100, time_step=0.4, record=RECORD)

    is_flooded = is_held & (GROUND < 0.7)
    level, peak, flooded = (read_raster(folder.out / f"{name}.tif") for name in LAYERS[3:])
    np.testing.assert_allclose(level, np.where(is_flooded, 700.8, NODATA), atol=1e-4)
    np.testing.assert_array_equal(peak, np.where(is_flooded, 800, NODATA))
    expected = np.where(GROUND == NODATA, NODATA, is_flooded * 2000 * (0.7 - GROUND))
    np.testing.assert_allclose(flooded, expected, atol=1.4)
    [warning] = read_table(folder.out / "warnings.csv")
    assert list(warning.values()) == ["450.4", "low", "700.45", "700.800000", "800"]


@pytest.mark.parametrize("turns", range(4))
def test_a_gauge_in_a_steady_river_has_mannings_speed(folder, turns):
    slope, flow = 0.002, 0.5
    write_raster(folder.path / "dem.tif", np.rot90(-slope * CELL * np.indices((30, 30))[1], turns))
    rows, columns = np.nonzero(np.rot90(np.indices((30, 30))[1], turns) == 0)
    xs, ys = WEST + CELL * columns, NORTH - CELL * rows
    sections = f"[[inflow]]\nbox = {[xs.min(), ys.min() - CELL, xs.max() + CELL, ys.max()]}\n"
    sections += f"discharge = {flow * 30 * CELL}\n" + gauge(x=WEST + 155, y=NORTH - 155)
    sections += f'[[outflow]]\nedge = "{["east", "north", "west", "south"][turns]}"\n'
    folder.outcome(sections, duration=3000, gauge_every=1500, record='"gauge_speed"')
    speeds = gauge_series(folder.out, "a", "speed")[1]
    assert speeds[0] == 0
    assert speeds[-1] == pytest.approx(flow / (0.04 * flow / slope**0.5) ** 0.6, rel=0.02)


def test_a_hot_start_goes_on_with_the_records_or_is_refused(folder):
    settings = {"time_step": 0.3, "record": RECORD}
    folder.outcome(**settings)
    whole = folder.out.rename(folder.path / "whole")
    folder.outcome(duration=20, **settings)
    folder.out.rename(folder.path / "first")
    folder.outcome(initial_state='"first/state.zarr"', **settings)
    for name in LAYERS:
        assert (folder.out / f"{name}.tif").read_bytes() == (whole / f"{name}.tif").read_bytes()

    folder.outcome(duration=20)
    assert not (folder.out / "peak_time.tif").exists()
    folder.out.rename(folder.path / "plain")
    message = folder.refusal(initial_state='"plain/state.zarr"', **settings)
    assert "did not record peak_time" in message and "keep_peaks = false" in message


@pytest.mark.parametrize("rows, columns", [(8, 12), (300, 520), (3, 17_000)])
def test_netcdf_has_the_rasters_and_frames_in_place_and_with_dates(folder, rows, columns):
    ground = np.random.default_rng(3).random((rows, columns))
    ground[1, 5] = NODATA
    write_raster(folder.path / "dem.tif", ground)
    folder.program = "polder-flood"
    folder.outcome(start=START, initial_level=0.4, record=RECORD, netcdf="true", frame_every=20)

    results = xarray.open_dataset(folder.out / "results.nc")
    assert results.attrs["time_coverage_end"] == "2024-01-31T18:01:00Z"
    for name in LAYERS:
        tiff = read_raster(folder.out / f"{name}.tif")
        raster = gdal.Open(f'NETCDF:"{folder.out}/results.nc":{name}')
        np.testing.assert_array_equal(raster.ReadAsArray(), tiff)
        np.testing.assert_array_equal(results[name].isnull(), tiff == NODATA)
        assert raster.GetGeoTransform() == NORTH_UP
        assert raster.GetSpatialRef().GetAuthorityCode(None) == str(UTM)
    peak = results.peak_time.sel(x=WEST + 25, y=NORTH - 15).values
    lag = peak - dates(read_raster(folder.out / "peak_time.tif")[1, 2])
    assert abs(lag) <= np.timedelta64(1, "ms")

    frames = xarray.open_dataset(folder.out / "frames.nc")
    np.testing.assert_array_equal(frames.time, dates([0, 20, 40, 60]))
    np.testing.assert_array_equal(frames.depth, xarray.open_zarr(folder.out / "frames.zarr").depth)
    raster = gdal.Open(str(folder.out / "frames.nc"))
    assert raster.GetGeoTransform() == NORTH_UP
    assert (raster.ReadAsArray()[3] == read_raster(folder.out / "final_depth.tif")).all()


@pytest.mark.parametrize("epsg", [None, 2180, 2263, 28992])
def test_netcdf_keeps_any_coordinate_system_and_can_be_edited(folder, epsg):
    write_raster(folder.path / "dem.tif", GROUND, (500_000, 10, 0, 400_000, 0, -10), epsg)
    terrain = '{ file = "dem.tif", unit = "m" }'
    folder.outcome("", terrain=terrain, initial_level=0.5, netcdf="true")
    with netCDF4.Dataset(folder.out / "results.nc", "a") as file:
        file.comment = "checked"
        file["final_depth"][0, 0] = 7
        assert file["arrival_time"].units == "s"
    raster = gdal.Open(f'NETCDF:"{folder.out}/results.nc":final_depth')
    assert raster.ReadAsArray()[0, 0] == 7
    assert raster.GetGeoTransform() == (500_000, 10, 0, 400_000, 0, -10)
    if epsg:
        tiff = gdal.Open(str(folder.out / "final_depth.tif"))
        way = osr.CoordinateTransformation(raster.GetSpatialRef(), tiff.GetSpatialRef())
        assert way.TransformPoint(500_000, 400_000)[:2] == pytest.approx((500_000, 400_000))


def test_a_later_forecast_removes_only_the_models_own_netcdf(folder):
    folder.outcome(netcdf="true")
    xarray.open_zarr(folder.out / "results.zarr").to_netcdf(folder.out / "frames.nc")
    folder.outcome()
    assert [path.name for path in folder.out.glob("*.nc")] == ["frames.nc"]


@pytest.mark.parametrize("settings", [{"initial_level": -1}, {"normal_water": '"sea.tif"'}])
def test_the_map_tells_flooded_land_from_the_sea(folder, settings):
    is_sea = np.indices((40, 60))[1] < 15
    write_raster(folder.path / "dem.tif", -1.4 * is_sea)
    write_raster(folder.path / "sea.tif", 1.0 * is_sea)
    (folder.path / "tide.csv").write_text("0,-1\n6000,1.4\n")
    folder.outcome('[[level]]\nedge = "west"\nlevel = "tide.csv"\n', duration=6000, **settings)
    pixels = read_raster(folder.out / "map.png").T
    sea, flood = ((pixels == colour).all(axis=2).sum() for colour in (NORMAL_WATER, DEEP_FLOOD))
    assert sea / (sea + flood) == pytest.approx(0.25, abs=0.02)


def test_records_and_netcdf_have_the_same_bytes_through_a_crash(folder, start_job):
    write_raster(folder.path / "dem.tif", np.random.default_rng(2).random((12, 300)))
    sections = INFLOW + '[[outflow]]\nedge = "east"\nslope = 0.01\n'
    sections += "".join(
        gauge(f'"{n}"', WEST + 10 * n + 5, NORTH - n % 12 * 10 - 5) for n in range(300)
    )
    settings = {"duration": 800, "gauge_every": 100, "frame_every": 400, "initial_level": 0.7}
    settings["time_step"] = 0.02  # so that it lasts
    folder.program = "polder-flood"
    digest = folder.outcome(sections, start=START, record=RECORD, netcdf="true", **settings)[0]
    out = folder.path / "cluster"
    forecast = program("polder-flood"), folder.path / "scenario.toml"
    job = start_job("--shape 3 --local 3 --spares 1", *forecast, "--out", out)
    table = out / "balance.csv"
    wait_until(lambda: table.exists() and len(read_table(table)) > 1, "a second report")
    with job.held():
        job.wait_for_superstep(0)
        job.crash_in_pod(0)
    assert job.finish().digest == digest and job.status()["pods"][0]["rollbacks"] > 0
    for name in "results.nc", "frames.nc", "gauges.csv", "map.png":
        assert run("cmp", out / name, folder.out / name).status == 0
