"""Input as people have it gives the right result, or a message that names the cause."""

import numpy as np
import pytest
import xarray
from osgeo import gdal

from flood_scenarios import CELL, NODATA, NORTH, NORTH_UP, UTM, WEST
from flood_scenarios import final_balance, gauge_series, read_raster, read_table, write_raster
from small_flood import GROUND, INFLOW, SOUTH, Folder, ascii_grid, gauge


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def test_every_form_of_one_terrain_gives_one_result(folder):
    path = folder.path
    (path / "corner.asc").write_text(ascii_grid())
    (path / "windows.asc").write_text(ascii_grid().replace(".", ","), newline="\r\n")
    (path / "wrapped.asc").write_text(ascii_grid(GROUND.reshape(16, 6)))
    centres = ascii_grid(x=f"xllcenter {WEST + 5}", y=f"yllcenter {SOUTH + 5}")
    (path / "centre.asc").write_text(centres)
    (path / "marked.asc").write_text("\ufeff" + ascii_grid(), newline="\r")
    grass = f"north: {NORTH}\nsouth: {SOUTH}\neast: {WEST + 120}\nwest: {WEST}\nrows: 8\ncols: 12\n"
    (path / "grass.asc").write_text(grass + ascii_grid().split("\n", 6)[6].replace("-9999.0", "*"))
    write_raster(path / "mirrored.tif", GROUND[:, ::-1], (WEST + 120, -CELL, 0, NORTH, 0, -CELL))
    write_raster(path / "south-up.tif", GROUND[::-1], (WEST, CELL, 0, SOUTH, 0, CELL))
    write_raster(path / "nan.tif", np.where(GROUND == NODATA, np.nan, GROUND), nodata=None)
    write_raster(path / "dem.zarr", GROUND, driver="Zarr")
    write_raster(path / "dem.nc", GROUND, driver="netCDF")
    write_raster(path / "scaled.tif", np.where(GROUND == NODATA, NODATA, GROUND * 64 - 64))
    scaling = f"-of VRT -a_scale {1 / 64} -a_offset 1"
    gdal.Translate(str(path / "scaled.vrt"), str(path / "scaled.tif"), options=scaling)
    point = ["AREA_OR_POINT=Point"]
    gdal.Translate(str(path / "point.tif"), str(path / "dem.tif"), metadataOptions=point)

    expected = folder.outcome()
    assert expected[2] == NORTH_UP
    names = "corner.asc windows.asc wrapped.asc centre.asc south-up.tif nan.tif dem.zarr dem.nc"
    for name in [
        *names.split(),
        "scaled.vrt",
        "point.tif",
        "marked.asc",
        "grass.asc",
        "mirrored.tif",
    ]:
        assert folder.outcome(terrain=f'"{name}"') == expected, name


def test_a_lake_fills_the_ground_but_not_nodata_even_in_the_mountains(folder):
    write_raster(folder.path / "dem.tif", np.where(GROUND == NODATA, NODATA, GROUND + 3000.0001))
    folder.outcome(gauge(), initial_level=3002)
    expected = np.where(GROUND == NODATA, NODATA, 1.9999 - GROUND)
    np.testing.assert_allclose(read_raster(folder.out / "final_depth.tif"), expected, atol=1e-5)
    times, levels = gauge_series(folder.out, "a", "level")
    assert times.tolist() == [0, 20, 40, 60]
    np.testing.assert_allclose(levels, 3002, atol=1e-5, rtol=0)
    np.testing.assert_allclose(gauge_series(folder.out, "a", "depth")[1], expected[1, 3], atol=1e-5)


@pytest.mark.parametrize(
    "raster, cause",
    [
        ({"transform": (4, 0.1, 0, 52, 0, -0.1), "epsg": 4326}, "in degrees"),
        ({"transform": (4, 0.001, 0, 52, 0, -0.001), "epsg": None}, "look like degrees"),
        (
            {"epsg": 2263, "transform": (1e6, 10, 0, 2e5, 0, -10)},
            "does not say what its heights are in",
        ),
        ({"epsg": 3857}, "Pseudo-Mercator, a metre is 0.70"),
        ({"transform": (WEST, 10, 1, NORTH, 1, -10)}, "rotated"),
        ({"transform": (WEST, 10, 0, NORTH, 0, -12)}, "not square"),
        ({"transform": None}, "no position"),
        ({"nodata": None}, "-9999 at x = 500095, y = 5700055 looks like a mark"),
    ],
)
def test_a_terrain_that_would_be_misread_is_refused(folder, raster, cause):
    write_raster(folder.path / "dem.tif", GROUND, **raster)
    assert cause in folder.refusal()


@pytest.mark.parametrize(
    "text, cause",
    [
        (ascii_grid().replace("-9999.0", "n/a"), 'dem.asc:9: "n/a" is not a number'),
        (
            ascii_grid().replace("-9999.0", "1 2"),
            "dem.asc:9: the header promises rows of 12 values, but this has 13",
        ),
        (ascii_grid() + "1 2 3\n", "99 values"),
        (ascii_grid(GROUND[:7]), "84 values"),
        (ascii_grid(GROUND.T), "96 values on 12 lines"),
        (ascii_grid(x=f"xllcenter {WEST}"), "xllcorner with yllcorner"),
        ("not a grid", "cannot read this as a raster"),
    ],
    ids="word long-row surplus short transposed mixed-header junk".split(),
)
def test_a_damaged_ascii_grid_is_refused(folder, text, cause):
    (folder.path / "dem.asc").write_text(text)
    assert cause in folder.refusal(terrain='"dem.asc"')


def test_a_mosaic_is_checked_tile_by_tile(folder):
    tile = folder.path / "tile.asc"
    tile.write_text(ascii_grid())
    gdal.BuildVRT(str(folder.path / "dem.vrt"), [str(tile)])
    tile.write_text(ascii_grid().replace("-9999.0", "*"))
    assert '"*" is not a number' in folder.refusal(terrain='"dem.vrt"')
    tile.unlink()
    assert "tile.asc" in folder.refusal(terrain='"dem.vrt"')


def test_zarr_from_xarray_is_read_unless_a_chunk_is_missing(folder):
    centres = {"y": SOUTH + 5 + CELL * np.arange(8), "x": WEST + 5 + CELL * np.arange(12)}
    heights = np.where(GROUND == NODATA, np.nan, GROUND)[::-1]
    dataset = xarray.Dataset({"height": (("y", "x"), heights)}, centres)
    dataset.to_zarr(folder.path / "dem.zarr", encoding={"height": {"chunks": (3, 5)}})
    assert folder.outcome(terrain='"dem.zarr"') == folder.outcome()
    (folder.path / "dem.zarr" / "height" / "2.2").unlink()
    assert "height/2.2: this Zarr chunk is missing" in folder.refusal(terrain='"dem.zarr"')


def test_a_second_raster_may_be_larger_and_have_nodata_under_walls(folder):
    manning = np.pad(np.where(GROUND == NODATA, NODATA, 0.04), 2, constant_values=0.5)
    write_raster(folder.path / "n.tif", manning, (WEST - 20, CELL, 0, NORTH + 20, 0, -CELL))
    assert folder.outcome(manning='"n.tif"') == folder.outcome()


@pytest.mark.parametrize(
    "value, transform, cause",
    [
        (0.04, (WEST + 5, CELL, 0, NORTH + 5, 0, -CELL), "shifted 0.5 cells east and 0.5 north"),
        (0.04, (WEST, 20, 0, NORTH, 0, -20), "20 by 20 and the terrain's 10 by 10"),
        (0.04, (WEST + 10, CELL, 0, NORTH, 0, -CELL), "does not cover"),
        (NODATA, NORTH_UP, "NODATA at x = 500005, y = 5700075 is not a Manning's n"),
    ],
)
def test_a_second_raster_must_fit_the_terrain(folder, value, transform, cause):
    write_raster(folder.path / "n.tif", np.full(GROUND.shape, value), transform)
    assert cause in folder.refusal(manning='"n.tif"')


@pytest.mark.parametrize(
    "sections, settings, cause",
    [
        ("", {"maning": 0.04}, 'scenario.toml:5: unknown key "maning"'),
        (INFLOW + "time_step = 1\n", {}, 'unknown key "time_step". The keys of [[inflow]]'),
        ("[outflow]\nedge = 'east'", {}, "starts with [[outflow]]"),
        ("[[gauge", {}, "scenario.toml:5:"),
        ("", {"duration": None}, 'needs the key "duration"'),
        ("", {"duration": '"1 h"'}, "duration takes plain numbers"),
        ("", {"duration": "inf"}, "duration takes plain numbers"),
        ("", {"time_step": 0}, "time_step must be more than 0"),
        ("", {"gauge_every": 1e-9}, "gauge_every must be at least"),
        ("", {"manning": 30}, "not its inverse"),
        ("", {"terrain": '"lost.tif"'}, "lost.tif, which does not exist"),
        ("", {"initial_level": 1, "initial_depth": '"dem.tif"'}, "not both"),
        (INFLOW.replace("= 50\n", "= -1\n"), {}, "cannot be negative"),
        ("[[rain]]\nrate = 2.8e-6", {}, "Give it in mm/h"),
        ("[[rain]]\nrate = 1\nbox = [0, 0, 5, 5]", {}, "outside the terrain"),
        ("[[rain]]\nrate = 1\nbox = [0, 0, 5]", {}, "[x0, y0, x1, y1]"),
        ("[[outflow]]\nedge = 'left'", {}, 'not "left"'),
        ("[[level]]\nedge = 'east'\nlevel = 1\n[[outflow]]\nedge = 'east'", {}, "already has"),
        (gauge(x=4.3, y=51.4), {}, "outside the terrain, which spans x = 500000 to 500120"),
        (gauge(x=WEST + 95, y=NORTH - 25), {}, "only NODATA here"),
        (gauge() + gauge(), {}, 'already a gauge named "a"'),
    ],
)
def test_a_mistake_in_a_scenario_is_named(folder, sections, settings, cause):
    assert cause in folder.refusal(sections, **settings)


def test_an_open_edge_of_nodata_is_refused(folder):
    write_raster(folder.path / "dem.tif", np.pad(GROUND, 1, constant_values=NODATA))
    assert "east edge of the terrain is all NODATA" in folder.refusal("[[outflow]]\nedge = 'east'")


@pytest.mark.parametrize(
    "place",
    [
        f"x = {WEST + 11}\ny = {NORTH - 11}\nradius = 0.5",
        f"x = {WEST + 95}\ny = {NORTH - 25}\nradius = 11",
        f"box = [{WEST - 500}, {NORTH + 500}, {WEST + 10}, {NORTH - 20}]",
    ],
    ids=["smaller than a cell", "around a wall", "partly outside"],
)
def test_an_inflow_delivers_all_its_water(folder, place):
    (folder.path / "q.csv").write_text("time;discharge\n0;0\n30;2,5\n60;0\n")
    folder.outcome(f"[[inflow]]\n{place}\ndischarge = 'q.csv'")
    assert final_balance(folder.out)["stored"] == pytest.approx(75, rel=1e-4)


def test_rain_is_in_millimetres_an_hour_and_holds_until_the_next_row(folder):
    (folder.path / "rain.csv").write_text("0,360\n25,0\n")
    folder.outcome(f"[[rain]]\nrate = 'rain.csv'\nbox = [{WEST}, {SOUTH}, {WEST + 30}, {NORTH}]")
    assert final_balance(folder.out)["stored"] == pytest.approx(0.0025 * 30 * 80, rel=1e-4)


def test_a_mask_holds_its_cells_at_the_level(folder):
    mask = np.full(GROUND.shape, NODATA)
    mask[1, 3] = 1
    write_raster(folder.path / "sea.tif", mask)
    write_raster(folder.path / "start.tif", np.full(GROUND.shape, 0.25))
    sea = "[[level]]\nmask = 'sea.tif'\nlevel = 1.5\n"
    folder.outcome(sea + gauge(), initial_depth='"start.tif"')
    assert gauge_series(folder.out, "a", "level")[1][-1] == pytest.approx(1.5)
    assert float(read_table(folder.out / "balance.csv")[0]["stored"]) >= 95 * 25
    assert final_balance(folder.out)["level"] > 0


def test_results_open_in_place_in_gdal_and_xarray(folder):
    folder.outcome(duration=20)
    store = xarray.open_zarr(folder.out / "results.zarr", chunks=None)
    assert store.x[0] == WEST + 5 and store.y[0] == NORTH - 5
    for name in ["final_depth", "greatest_depth", "arrival_time"]:
        values = read_raster(folder.out / f"{name}.tif")
        assert values[2, 9] == NODATA
        np.testing.assert_array_equal(store[name], np.where(values == NODATA, np.nan, values))
        for path in [folder.out / f"{name}.tif", folder.out / "results.zarr" / name]:
            raster = gdal.Open(str(path))
            assert raster.GetGeoTransform() == NORTH_UP
            assert raster.GetSpatialRef().GetAuthorityCode(None) == str(UTM)
            assert raster.GetRasterBand(1).GetNoDataValue() == NODATA
            np.testing.assert_array_equal(raster.ReadAsArray(), values)

    at_gauge = store.sel(x=WEST + 31, y=NORTH - 19, method="nearest")
    depths = gauge_series(folder.out, "a", "depth")[1]
    assert float(at_gauge.final_depth) == pytest.approx(depths[-1], abs=1e-6) and depths[-1] > 0.1
    assert np.array_equal(store.arrival_time.notnull(), store.greatest_depth >= 0.1)
    red, _, blue = read_raster(folder.out / "map.png").astype(int)
    assert 0.05 < np.mean(blue - red > 40) < 0.6


def test_a_gauge_name_stays_text(folder):
    names = ['weir, "old"', "Brücke; Süd", "two\nlines", "=1+1", " @SUM(A1)", "-2", "+x"]
    quoted = ("'''" + name + "'''" for name in names)
    folder.outcome("".join(map(gauge, quoted)))
    written = [row["gauge"] for row in read_table(folder.out / "gauges.csv")]
    assert written == (names[:3] + ["'" + name for name in names[3:]]) * 4


def test_a_new_forecast_leaves_nothing_that_shows_the_last(folder):
    folder.outcome()
    path = str(folder.out / "greatest_depth.tif")
    gdal.Open(path).BuildOverviews("nearest", [2])
    gdal.Info(path, stats=True)
    assert (folder.out / "greatest_depth.tif.ovr").exists()
    (folder.out / "frames.zarr" / "depth").mkdir(parents=True)
    mine = {"greatest_depth.qml", "other.tif.ovr", "final_depth.tif.bak"}
    for name in [*mine, "final_depth.aux", "final_depth.tif.msk.OVR", "map.png.aux.xml"]:
        (folder.out / name).touch()
    folder.outcome(gauge())
    results = "gauges.csv balance.csv final_depth.tif greatest_depth.tif arrival_time.tif map.png"
    others = "results.zarr", "state.zarr", "forcing_used.csv"
    assert {file.name for file in folder.out.iterdir()} == {*results.split(), *others, *mine}


def test_a_dated_series_counts_from_the_start_of_the_scenario(folder):
    rows = (
        "when,stage,flow (l/s)\n2024-07-01 11:00,9,0\n2024-07-01 12:00,9,2000\n2024-07-01 12:01,9,0"
    )
    (folder.path / "q.csv").write_text(rows)
    inflow = INFLOW.replace("= 50\n", "= { file = 'q.csv', column = 'flow' }\n")
    for start in ["2024-07-01T10:00:00Z", "2024-07-01 12:00:00", "'2024-07-01 12:00'"]:
        folder.outcome(inflow, start=start, time_zone="'Europe/Berlin'")
        assert final_balance(folder.out)["stored"] == pytest.approx(60, rel=1e-4)


@pytest.mark.parametrize(
    "start, clocks, seconds",
    [
        ("01:30", "02:30 02:45 03:00 03:15", 2700),
        ("01:00", "02:00 03:00 04:00 05:00", 10800),
        ("00:30", "02:30 02:00 02:30 03:00", 5400),
        ("00:00", "02:00 03:00 05:00 07:00", 21600),
    ],
)
def test_a_series_may_begin_in_either_of_autumns_two_hours(folder, start, clocks, seconds):
    rows = "".join(f"2024-10-27 {clock},{at}\n" for at, clock in enumerate(clocks.split()))
    (folder.path / "q.csv").write_text("time,flow (l/s)\n" + rows)
    inflow = INFLOW.replace("= 50\n", "= 'q.csv'\n")
    settings = dict(time_zone="'Europe/Berlin'", duration=seconds, gauge_every=None)
    folder.outcome(inflow, start=f"2024-10-27T{start}:00Z", **settings)
    assert final_balance(folder.out)["inflow"] == pytest.approx(0.0015 * seconds, rel=0.01)


def test_a_results_folder_that_cannot_be_made_is_named(folder):
    folder.out.write_text("a file is in the way")
    assert f"cannot write results to {folder.out}" in folder.refusal()


def test_a_level_labelled_wl_ft2_is_not_read_in_metres(folder):
    tide = "[[level]]\nedge = 'west'\n"
    (folder.path / "tide.csv").write_text("t,wl_m\n0,2\n60,2\n")
    in_metres = folder.run(tide + "level = 'tide.csv'\n").digest
    (folder.path / "tide.csv").write_text("# Amt\nt,wl_ft2\n0,2\n60,2\n")
    refusal = folder.run(tide + "level = {file = 'tide.csv', column = 2}\n").stderr
    assert "State the unit" in refusal
    line = refusal.split("paste it: ")[1].splitlines()[0]
    assert folder.run(tide + line).digest == in_metres
    assert folder.run(tide + line.replace('"m"', '"ft"')).digest != in_metres
