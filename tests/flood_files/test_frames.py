"""Frames of the depth, read as a user would while the forecast runs."""

import numpy as np
import pytest
import xarray
from osgeo import gdal

from flood_scenarios import (
    CELL,
    NODATA,
    NORTH,
    NORTH_UP,
    UTM,
    WEST,
    gauge_series,
    read_raster,
    write_raster,
)
from local_cluster import program, run

CLUSTER = "--shape 2x3 --local 6 --spares 1"


def forecast(folder, name, keys, rows=41):
    """The command for rain on rough ground with a wall, whose results go to `folder / name`."""
    ground = np.random.default_rng(2).random((rows, 37))
    ground[0, 5:9] = NODATA
    write_raster(folder / "dem.tif", ground)
    scenario = folder / f"{name}.toml"
    scenario.write_text(f'terrain = "dem.tif"\nmanning = 0.04\nrain = [{{rate = 50}}]\n{keys}')
    return program("polder-flood"), scenario, "--exchange-every", 20, "--out", folder / name


def frames(out):
    return xarray.open_zarr(out / "frames.zarr", chunks=None, consolidated=True).depth.load()


@pytest.mark.parametrize("rows", [1, 41])
def test_each_frame_is_the_result_of_a_shorter_forecast(tmp_path, start_job, rows):
    def command(name, keys):
        return forecast(tmp_path, name, f"time_step = 0.5\n{keys}", rows)

    framed = start_job(CLUSTER, *command("framed", "duration = 100\nframe_every = 33.3")).finish()
    assert framed.digest == run(*command("plain", "duration = 100")).digest
    assert not (tmp_path / "plain/frames.zarr").exists()
    run(*command("short", "duration = 67"))
    expected = read_raster(tmp_path / "short/final_depth.tif")

    depth = frames(tmp_path / "framed")
    assert list(depth.time) == [0, 33.5, 67, 100]
    assert (depth.x[0], depth.y[0]) == (WEST + CELL / 2, NORTH - CELL / 2)
    assert depth[2, 0, 5].isnull() and np.array_equal(depth[2].fillna(NODATA), expected)

    raster = gdal.Open(f'ZARR:"{tmp_path}/framed/frames.zarr":/depth:2')
    assert np.array_equal(raster.ReadAsArray(), expected)
    assert raster.GetRasterBand(1).GetNoDataValue() == NODATA
    assert raster.GetSpatialRef().GetAuthorityCode(None) == str(UTM)
    if rows > 1:  # one row's centre does not tell a cell's height
        assert raster.GetGeoTransform() == pytest.approx(NORTH_UP)


@pytest.mark.parametrize("pod", [0, 1])
def test_a_reader_sees_only_whole_frames_through_a_crash(tmp_path, start_job, pod):
    plain = run(*forecast(tmp_path, "plain", "duration = 20_000"))
    keys = "duration = 20_000\nframe_every = 700"
    run(*forecast(tmp_path, "calm", keys))
    calm = frames(tmp_path / "calm")
    job = start_job(CLUSTER, *forecast(tmp_path, "rough", keys))

    def frames_shown():
        try:
            seen = frames(tmp_path / "rough")
        except (FileNotFoundError, KeyError):  # no store yet
            return 0
        assert seen.equals(calm[: len(seen)])
        return len(seen)

    job.wait_for(lambda _: frames_shown() >= 3, "three frames")
    job.crash_in_pod(pod)
    job.wait_for(lambda _: frames_shown() == len(calm), "the last frame")
    assert job.finish().digest == plain.digest
    assert job.status()["pods"][pod]["rollbacks"] > 0
    assert frames_shown() == 30
    assert not list((tmp_path / "rough").rglob(".piece-*"))
    assert not list((tmp_path / "rough").rglob(".draft-*"))


def test_frames_of_steps_that_are_taken_back_are_dropped(tmp_path, start_job):
    (tmp_path / "burst.csv").write_text("0,0\n300,0\n301,500\n400,500\n")
    inflow = f'inflow = [{{x = {WEST + 95}, y = {NORTH - 95}, discharge = "burst.csv"}}]'
    keys = f"duration = 400\ngauge_every = 20\nframe_every = 20\n{inflow}\n"
    keys += f'gauge = [{{name = "a", x = {WEST + 115}, y = {NORTH - 95}}}]'
    assert start_job(CLUSTER, *forecast(tmp_path, "out", keys)).finish().status == 0
    times, depths = gauge_series(tmp_path / "out", "a", "depth")
    shown = frames(tmp_path / "out")[:, 9, 11]
    assert list(shown.time) == list(times)
    assert shown.values == pytest.approx(depths, abs=1e-4)


def test_a_new_run_hides_the_old_frames(tmp_path):
    run(*forecast(tmp_path, "out", "duration = 100\nframe_every = 10"))
    run(*forecast(tmp_path, "out", "duration = 20\nframe_every = 500"))
    assert list(frames(tmp_path / "out").time) == [0, 20]


def test_too_many_frames_are_refused(tmp_path):
    result = run(*forecast(tmp_path, "out", "duration = 100\nframe_every = 0.001"))
    assert result.status == 1 and "frame_every must be at least 0.01 s" in result.stderr
