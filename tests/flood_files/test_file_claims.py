"""Whatever a raster or a rain grid says of itself is honoured or refused, never passed over."""

import numpy as np
import pytest
from osgeo import gdal, osr

from flood_files.test_rain_grids import DEPTHS, FIVES, HOLE, MINUTES, RATES, TOTALS
from flood_files.test_rain_grids import assert_rain, changed, cube, follow, rain, refusal, write
from flood_files.test_raster_meaning import FOOT, HEIGHTS, X, Y, array, assert_heights, crs
from flood_files.test_raster_meaning import write_tiff
from flood_scenarios import CELL, NODATA, NORTH, UTM, WEST, read_raster, write_raster
from local_cluster import program
from small_flood import GROUND, Folder


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def write_part(path, columns, **options):
    transform = (WEST + CELL * columns.start, CELL, 0, NORTH, 0, -CELL)
    values = np.nan_to_num(HEIGHTS[:, columns], nan=options.get("nodata") or 0)
    write_raster(path, values, transform, **{"nodata": None, **options})
    return str(path)


def test_a_hole_stays_a_wall_through_vrts_of_vrts(folder):
    path = folder.path
    tiles = [write_part(path / "west.tif", np.s_[0:4]), write_part(path / "east.tif", np.s_[10:12])]
    tiles.append(write_part(path / "holed.tif", np.s_[7:10], nodata=-9999))
    gdal.BuildVRT(str(path / "mosaic.vrt"), tiles).FlushCache()
    gdal.Translate(str(path / "cut.vrt"), str(path / "mosaic.vrt")).FlushCache()
    gdal.BuildVRT(str(path / "again.vrt"), [str(path / "cut.vrt")], VRTNodata=-1).FlushCache()
    gdal.Warp(str(path / "warped.vrt"), str(path / "mosaic.vrt")).FlushCache()
    for name in "mosaic", "cut", "again", "warped":
        assert_heights(folder, f'"{name}.vrt"', changed(HEIGHTS, np.s_[:, 4:7], np.nan))

    # The gap of a later source does not hide an earlier one.
    gdal.BuildVRT(str(path / "top.vrt"), tiles[::-1]).FlushCache()
    under = write_part(path / "under.tif", np.s_[0:12], nodata=-9999)
    gdal.BuildVRT(str(path / "both.vrt"), [under, str(path / "top.vrt")]).FlushCache()
    assert_heights(folder, '"both.vrt"')


def test_tiles_are_checked_at_every_depth(folder):
    path = folder.path
    write_tiff(path / "feet.tif", HEIGHTS / FOOT, unit="ft")
    write_raster(path / "cut.dat", HEIGHTS, driver="ENVI")
    (path / "cut.dat").write_bytes((path / "cut.dat").read_bytes()[:-8])
    for tile, cause in ("feet.tif", "but its tile"), ("cut.dat", "Copy it again"):
        gdal.BuildVRT(str(path / "inner.vrt"), [str(path / tile)]).FlushCache()
        gdal.BuildVRT(str(path / "outer.vrt"), [str(path / "inner.vrt")]).FlushCache()
        assert cause in folder.refusal("", terrain='"outer.vrt"')
        gdal.Warp(str(path / "warped.vrt"), str(path / "inner.vrt")).FlushCache()
        assert cause in folder.refusal("", terrain='"warped.vrt"')
    assert "Copy it again" in folder.refusal("", terrain='"cut.dat"')


def test_missing_points_of_a_list_do_not_lie_at_0(folder):
    points = [f"{x} {y} {(x + y) % 3:.0f}\n" for y in Y for x in X]
    (folder.path / "dem.xyz").write_text("".join(points[:30] + points[31:]))
    assert "1 points of its grid are missing" in folder.refusal("", terrain='"dem.xyz"')


def test_a_second_raster_in_another_system_is_refused(folder):
    write_raster(folder.path / "n.tif", np.full(GROUND.shape, 0.05), epsg=UTM + 1)
    assert "so it lies elsewhere" in folder.refusal(manning='"n.tif"')
    folder.outcome(manning=f'{{ file = "n.tif", crs = "EPSG:{UTM}+5701" }}')


def save(folder, data):
    data.to_netcdf(folder.path / "dem.nc", engine="scipy")
    return '"dem.nc"'


def test_the_conventions_of_an_array_are_followed(folder):
    marked = changed(np.nan_to_num(HEIGHTS, nan=-50), (0, 0), -60)
    two = array(marked, missing_value=np.array([-50.0, -60.0]))
    assert_heights(folder, save(folder, two), changed(HEIGHTS, (0, 0), np.nan))

    packed = np.nan_to_num(HEIGHTS * 64, nan=32000).astype("i2")
    limits = np.array([-20, 20], "f4")
    assert_heights(folder, save(folder, array(packed, scale_factor=1 / 64, valid_range=limits)))

    x = ("x", np.arange(12, dtype="i2"), {"scale_factor": CELL, "add_offset": X[0]})
    assert_heights(folder, save(folder, array().assign_coords(x=x)))
    assert gdal.Open(str(folder.out / "final_depth.tif")).GetGeoTransform()[:2] == (WEST, CELL)

    feet = save(folder, array(HEIGHTS / FOOT, long_name="elevation of a 3 m grid, in feet"))
    assert 'unit = "' in folder.refusal("", terrain=feet)


def test_single_precision_coordinates_of_small_cells_are_even(folder):
    steps = 0.75 * np.arange(801)
    x, y = (WEST + steps).astype("f4"), (NORTH - steps).astype("f4")
    folder.outcome("", terrain=save(folder, array(np.zeros((801, 801)), x, y)), duration=0.001)


def test_depths_on_a_map_in_feet(folder):
    place = (1_000_000, CELL, 0, 200_000, 0, -CELL)
    write_tiff(folder.path / "feet.tif", HEIGHTS / FOOT, "EPSG:2263+6360", place)
    settings = {"terrain": '"feet.tif"', "duration": 0.001}
    folder.outcome("", initial_level=12, **settings)
    first = (folder.out / "final_depth.tif").rename(folder.path / "first.tif")
    folder.outcome("", initial_depth='"first.tif"', **settings)
    np.testing.assert_allclose(read_raster(folder.out / "final_depth.tif"), read_raster(first))

    write_tiff(folder.path / "bare.tif", np.ones(GROUND.shape), "EPSG:2263", place)
    assert 'unit = "ft"' in folder.refusal("", initial_depth='"bare.tif"', **settings)


def test_marks_in_rates_and_masks_are_asked_about(folder):
    write_raster(folder.path / "marked.tif", changed(np.ones(GROUND.shape), (3, 3), 999))
    assert "nodata = [999]" in folder.refusal(infiltration='"marked.tif"')
    assert "nodata = [999]" in folder.refusal('[[level]]\nmask = "marked.tif"\nlevel = 1\n')
    write(folder, cube(changed(RATES, HOLE, 999)))
    assert "nodata = [999]" in refusal(folder, rain())
    assert_rain(folder, rain("nodata = []"), changed(DEPTHS, HOLE, 999 / 6))


MEANS = DEPTHS.cumsum(0) * 6 / np.arange(1, 4)[:, None, None]
EXTRA = [0, 5, 10, 11, 15, 20, 25]
FORMS = {
    "no sign": (cube(time={"units": "minutes since 2024-03-31 00:50:00.0 0:00"}), ""),
    "hour": (cube(times=(50, 60, 70), time={"units": "minutes since 2024-03-31 00"}), ""),
    "basic": (cube(time={"units": "minutes since 20240331T005000Z"}), ""),
    "packed times": (
        cube(times=np.arange(3, dtype="i2"), time={**MINUTES, "scale_factor": 10}),
        "",
    ),
    "buckets": (cube(MEANS, times=(10, 20, 30), bounds=[(0, 10), (0, 20), (0, 30)]), ""),
    "extra scan": (
        cube(
            np.pad(FIVES[[0, 1, 2, 2, 3, 4, 5]], [(0, 2), (0, 0), (0, 0)]), times=[*EXTRA, 30, 35]
        ),
        'gaps = "dry"',
    ),
}


@pytest.mark.parametrize("form", FORMS)
def test_further_forms_of_one_storm(folder, form):
    write(folder, FORMS[form][0])
    assert_rain(folder, rain(FORMS[form][1]))


def test_a_hole_in_a_running_total_loses_no_rain(folder):
    write(folder, cube(changed(TOTALS, 2, np.nan), "mm", (0, 10, 20, 30)))
    evened = changed(DEPTHS, np.s_[1:], DEPTHS[1:].mean(0))
    assert_rain(folder, rain('period = "running total", gaps = "dry"'), evened)


def test_a_hole_in_the_first_of_some_totals_loses_no_rain(folder):
    totals = changed(DEPTHS.cumsum(0), 0, np.nan)
    write(folder, cube(totals, "mm", (10, 20, 30), bounds=[(0, 10), (0, 20), (0, 30)]))
    assert_rain(folder, rain('gaps = "dry"'), changed(DEPTHS, np.s_[:2], DEPTHS[:2].mean(0)))


def test_periods_are_not_guessed(folder):
    write(folder, cube(times=(10, 20, 30), time={**MINUTES, "bounds": "dropped"}))
    assert_rain(folder, follow(refusal(folder, rain())))
    write(folder, cube(np.ones((7, 4, 5)), times=(0, 2, 4, 6, 14, 22, 30)))
    assert 'spacing = "uneven"' in refusal(folder, rain('gaps = "dry"'))


@pytest.mark.parametrize("size", [1, 1000])
def test_a_false_origin_is_in_the_unit_of_the_axes(folder, size):
    system = crs("+proj=tmerc +lon_0=3 +k=0.9996 +x_0=650000 +y_0=100000 +datum=WGS84")
    data = cube()
    shift = osr.CoordinateTransformation(crs(f"EPSG:{UTM}"), system).TransformPoint(0, 0)
    for name, by in zip("xy", shift):
        names = {"units": "km", "standard_name": f"projection_{name}_coordinate"}
        data[name] = (name, (data[name].values + by) / 1000, names)
    data["map"] = (), 0, {
        "grid_mapping_name": "transverse_mercator",
        "longitude_of_central_meridian": 3.0,
        "scale_factor_at_central_meridian": 0.9996,
        "false_easting": 650000 / size,
        "false_northing": 100000 / size,
    }  # fmt: skip
    data.rain.attrs["grid_mapping"] = "map"
    write(folder, data)
    assert_rain(folder, rain())


@pytest.mark.parametrize("flaw", ["terrain", "manning", "infiltration", "mask", None])
def test_every_check_holds_in_a_grid_too_large_for_a_quick_search(start_job, folder, flaw):
    for name, usual, sound in (
        ("terrain", NODATA, 0),
        ("manning", 3, 0.04),
        ("infiltration", 0, 5),
        ("mask", 0, 1),
    ):
        values = np.full((70_000, 2), usual, float)
        values[-1, 1] = usual if name == flaw else sound
        write_raster(folder.path / f"{name}.tif", values)
    files = {name: f'"{name}.tif"' for name in ("terrain", "manning", "infiltration")}
    serial = folder.run('[[level]]\nmask = "mask.tif"\nlevel = 1\n', duration=0.001, **files)
    command = program("polder-flood"), folder.path / "scenario.toml", "--out", folder.out
    for result in serial, start_job("--shape 2 --local 2 --protect off", *command).finish():
        assert (result.status != 0 and f"{flaw}.tif: " in result.stderr) if flaw else result.digest
