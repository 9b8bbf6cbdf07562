"""What a raster says of its units, axes and holes is obeyed. Tests follow each remedy."""

import re
import subprocess

import numpy as np
import pytest
import xarray
from osgeo import gdal, osr

from flood_scenarios import CELL, NODATA, NORTH, NORTH_UP, UTM, WEST
from flood_scenarios import final_balance, gauge_series, read_raster, write_raster
from small_flood import GROUND, SOUTH, Folder, ascii_grid, gauge

HEIGHTS = np.where(GROUND == NODATA, np.nan, GROUND + 10)
X = WEST + 5 + CELL * np.arange(12)
Y = NORTH - 5 - CELL * np.arange(8)
FOOT = 0.3048
LAKE = 12


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def crs(name):
    system = osr.SpatialReference()
    system.SetFromUserInput(name)
    return system


def write_tiff(path, values, system=f"EPSG:{UTM}", transform=NORTH_UP, unit="", **options):
    write_raster(path, values, transform, None, **{"nodata": np.nan, **options})
    raster = gdal.Open(str(path), gdal.GA_Update)
    if system:
        raster.SetSpatialRef(crs(system))
    if unit:
        raster.GetRasterBand(1).SetUnitType(unit)


def array(values=HEIGHTS, x=X, y=Y, name="z", axes=None, **attributes):
    coordinates = {"x": ("x", x, axes or {}), "y": ("y", y, axes or {})}
    return xarray.Dataset({name: (("y", "x"), values, attributes)}, coordinates)


def heights(folder, terrain, **settings):
    """The ground as the model sees it, from the depths of a lake."""
    folder.outcome("", terrain=terrain, initial_level=LAKE, duration=0.001, **settings)
    depth = read_raster(folder.out / "final_depth.tif")
    return np.where(depth == NODATA, np.nan, LAKE - depth)


def assert_heights(folder, terrain, expected=HEIGHTS):
    np.testing.assert_allclose(heights(folder, terrain), expected, atol=1e-4, err_msg=terrain)


def follow(message):
    """Runs a message's command, if it has one, and returns the value of its line of scenario."""
    if command := re.search("Run `(.*?)`", message):
        subprocess.run(command[1], shell=True, check=True, capture_output=True)
    return re.findall(r"\w+ = (\{ file.*?\})", message)[0]


def test_integers_have_the_sign_and_the_packing_that_is_meant(folder):
    whole = np.where(GROUND == NODATA, -128, np.round(GROUND * 16) - 8)
    options = ["PIXELTYPE=SIGNEDBYTE"]
    file = gdal.GetDriverByName("GTiff").Create(str(folder.path / "b.tif"), 12, 8, 1, 1, options)
    file.SetGeoTransform(NORTH_UP)
    file.GetRasterBand(1).WriteArray(whole.astype("i1").view("u1"))
    file.GetRasterBand(1).SetNoDataValue(-128)
    del file
    assert_heights(folder, '"b.tif"', np.where(GROUND == NODATA, np.nan, whole))

    stored = np.nan_to_num(HEIGHTS * 3200, nan=65535).astype("u2").view("i2")
    for name, packing in ("number", 1 / 3200), ("text", "0.0003125"):
        data = array(stored, _Unsigned="true", scale_factor=packing, missing_value=-1)
        data.to_zarr(folder.path / f"{name}.zarr")
        assert_heights(folder, f'"{name}.zarr"')
    array(HEIGHTS - 5, add_offset="5").to_netcdf(folder.path / "text.nc", engine="scipy")
    assert_heights(folder, '"text.nc"')


@pytest.mark.parametrize("key", ["unit", "Units", "UNIT"])
def test_a_unit_counts_under_other_names(folder, key):
    data = array(HEIGHTS / FOOT, **{key: "ft"})
    data.to_netcdf(folder.path / "dem.nc", engine="scipy")
    data.to_zarr(folder.path / "dem.zarr")
    assert_heights(folder, '"dem.nc"')
    assert_heights(folder, '"dem.zarr"')


def test_a_placeholder_is_no_unit(folder):
    array(HEIGHTS, unit="1").to_zarr(folder.path / "dem.zarr")
    assert_heights(folder, '"dem.zarr"')


def test_a_unit_may_be_given_twice(folder):
    array(HEIGHTS, Units="m", UNITS="m").to_zarr(folder.path / "dem.zarr")
    assert_heights(folder, '"dem.zarr"')


def test_ground_at_a_fill_value_of_0_is_not_taken_for_a_wall(folder):
    ground = np.where(GROUND < 0.2, 0, GROUND)
    array(ground).to_zarr(folder.path / "dem.zarr", encoding={"z": {"_FillValue": 0}})
    assert_heights(folder, follow(folder.refusal("", terrain='"dem.zarr"')), ground)
    assert_heights(folder, '{ file = "dem.zarr", nodata = 0 }', np.where(ground, ground, np.nan))


def test_the_labels_of_a_list_of_points_count(folder):
    def listed(header, row="{x},{y},{z}"):
        rows = [row.format(x=x, y=y, z=1) for y in Y for x in X]
        (folder.path / "dem.xyz").write_text("\n".join([header, *rows, ""]))
        return '"dem.xyz"'

    for header, row in [
        ("x,y,class,z", "{x},{y},2,{z}"),
        ("Easting,Northing,Elevation,class", "{x},{y},{z},2"),
        ("x,y,value,flag", "{x},{y},{z},2"),
        ("a b c", "{x} {y} {z}"),
    ]:
        assert_heights(folder, listed(header, row), np.ones(GROUND.shape))
    for header, row, message in [
        ("x,y,class,elevation", "{x},{y},2,{z}", "Label those"),
        ("x,y,value,elevation", "{x},{y},2,{z}", "Label those"),
        ("Northing,Easting,elevation", "{x},{y},{z}", "Label those"),
        ("Easting,Northing,Depth", "{x},{y},{z}", "positive"),
        ("x,y,feet", "{x},{y},{z}", "State their unit"),
    ]:
        assert message in folder.refusal("", terrain=listed(header, row))
    assert not list(folder.path.glob("*.aux.xml"))


def test_heights_are_converted_to_metres_upwards(folder):
    path = folder.path
    write_tiff(path / "band.tif", HEIGHTS / FOOT, unit="ft")
    write_tiff(path / "system.tif", HEIGHTS / FOOT, "EPSG:26918+6360")
    write_tiff(path / "depth.tif", -HEIGHTS, f"EPSG:{UTM}+5715")
    gdal.BuildVRT(str(path / "system.vrt"), [str(path / "system.tif")])
    gdal.Translate(str(path / "system.asc"), str(path / "system.vrt"))
    (path / "system.asc.aux.xml").unlink(missing_ok=True)
    (path / "old.asc").write_text(ascii_grid(HEIGHTS / FOOT))
    (path / "old.prj").write_text(
        "Projection UTM\nZone 31\nDatum WGS84\nZunits FEET\nUnits METERS\n"
    )
    array(-HEIGHTS, positive="down").to_netcdf(path / "down.nc")
    array(-HEIGHTS, standard_name="sea_floor_depth_below_geoid").to_zarr(path / "down.zarr")
    for (
        name
    ) in "band.tif system.tif depth.tif system.vrt system.asc old.asc down.nc down.zarr".split():
        assert_heights(folder, f'"{name}"')
    for unit, size in {"centimeters": 0.01, "dm": 0.1, "foot_us": FOOT, "m above MSL": 1}.items():
        array(HEIGHTS / size, units=unit).to_netcdf(path / "unit.nc")
        assert_heights(folder, '"unit.nc"')


def test_a_scenario_states_what_a_file_does_not(folder):
    write_tiff(folder.path / "dem.tif", np.nan_to_num(-HEIGHTS / FOOT), None, nodata=None)
    terrain = "{ file = 'dem.tif', unit = 'ft', positive = 'down', nodata = 0, crs = 'EPSG:32631' }"
    assert_heights(folder, terrain)
    assert gdal.Open(str(folder.out / "final_depth.tif")).GetSpatialRef().IsSame(crs(f"EPSG:{UTM}"))


def test_an_initial_depth_is_converted_too(folder):
    write_tiff(folder.path / "start.tif", np.full(GROUND.shape, 25), unit="cm")
    folder.outcome(gauge(), initial_depth='"start.tif"')
    assert gauge_series(folder.out, "a", "depth")[1][0] == 0.25


def test_unclear_heights_are_asked_about(folder):
    array(units="K").to_netcdf(folder.path / "kelvin.nc")
    array(-HEIGHTS, name="depth").to_netcdf(folder.path / "depth.nc")
    array().assign(error=array().z * 0).rename(z="bed").to_netcdf(folder.path / "two.nc")
    write_tiff(folder.path / "both.tif", HEIGHTS, "EPSG:26918+5703", unit="US survey foot")
    write_tiff(folder.path / "tile.tif", HEIGHTS / FOOT, unit="ft")
    gdal.BuildVRT(str(folder.path / "tiles.vrt"), [str(folder.path / "tile.tif")])
    for name in ["kelvin.nc", "depth.nc", "two.nc", "both.tif", "tiles.vrt"]:
        assert_heights(folder, follow(folder.refusal("", terrain=f'"{name}"')))


def test_a_mosaic_of_two_units_is_refused(folder):
    write_tiff(folder.path / "a.tif", HEIGHTS[:4] / FOOT, unit="ft")
    write_tiff(
        folder.path / "b.tif", HEIGHTS[4:], transform=(WEST, 10, 0, NORTH - 40, 0, -10), unit="m"
    )
    gdal.BuildVRT(str(folder.path / "dem.vrt"), [str(folder.path / f"{tile}.tif") for tile in "ab"])
    terrain = follow(folder.refusal("", terrain='"dem.vrt"'))
    assert 'b.tif has unit = "m"' in folder.refusal("", terrain=terrain)


@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_an_array_is_placed_by_its_coordinates(folder, ending):
    forms = {
        "bare": array(),
        "rising": array().isel(y=slice(None, None, -1)),
        "mirrored": array().isel(x=slice(None, None, -1)),
        "transposed": array().transpose("x", "y").isel(y=slice(None, None, -1)),
        "banded": array().expand_dims("band"),
        "marked": array(np.nan_to_num(HEIGHTS, nan=-5), missing_value=-5.0),
        "kilometres": array(x=X / 1000, y=Y / 1000, axes={"units": "km"}, crs=f"EPSG:{UTM}"),
    }
    for name, form in forms.items():
        path = folder.path / f"{name}.{ending}"
        form.to_zarr(path) if ending == "zarr" else form.to_netcdf(path)
        assert_heights(folder, f'"{path.name}"')
        position = gdal.Open(str(folder.out / "final_depth.tif")).GetGeoTransform()
        assert position == pytest.approx(NORTH_UP), name


def test_an_array_that_cannot_be_placed_is_refused(folder):
    forms = {
        "not evenly spaced": array(x=X + np.arange(12) ** 2),
        "no position": array().drop_vars(["x", "y"]),
        "Name them x and y": array().rename(x="a", y="b"),
        '2 grids along "time"': array().expand_dims(time=2),
        "no known unit of its coordinates": array(axes={"units": "cells"}),
    }
    for cause, form in forms.items():
        form.to_netcdf(folder.path / "dem.nc")
        assert cause in folder.refusal("", terrain='"dem.nc"')
    (folder.path / "new.zarr").mkdir()
    (folder.path / "new.zarr" / "zarr.json").write_text('{"zarr_format": 3, "node_type": "group"}')
    assert "zarr_format=2" in folder.refusal("", terrain='"new.zarr"')


def test_a_map_in_feet_has_cells_of_their_true_size(folder):
    x, y = 1e6 + 10 * np.arange(12), 2e5 - 10 * np.arange(8)
    store = array(HEIGHTS / FOOT, x, y, grid_mapping="albers")
    store["albers"] = ((), 0, {"crs_wkt": crs("EPSG:2263").ExportToWkt()})
    store.to_zarr(folder.path / "dem.zarr")
    terrain = follow(folder.refusal("", terrain='"dem.zarr/z"'))
    assert_heights(folder, terrain)
    assert gdal.Open(str(folder.out / "final_depth.tif")).GetSpatialRef().IsSame(crs("EPSG:2263"))
    folder.outcome("[[rain]]\nrate = 600", terrain=terrain)
    rain = float((folder.out / "balance.csv").read_text().split()[-1].split(",")[3])
    assert rain == pytest.approx(0.01 * 95 * (10 * FOOT) ** 2, rel=1e-4)


# A slope that falls to the north and east, 1,200 m by 800 m on the ground.
SLOPE = np.add.outer(np.arange(80) / 40, -np.arange(120) / 120) + 9
DEGREES = (4, 10 / 111_320 * 2, 0, 60, 0, -10 / 111_412)


def in_degrees(path, system="EPSG:4326", **options):
    write_tiff(path / "dem.tif", SLOPE, system, DEGREES, **options)
    return "dem.tif"


def packed_feet_in_degrees(path):
    write_tiff(
        path / "wide.tif", (SLOPE / FOOT - 20) * 1000, "EPSG:4269+6360", DEGREES, nodata=None
    )
    options = "-ot Int16 -a_scale 0.001 -a_offset 20"
    gdal.Translate(str(path / "it's packed.tif"), str(path / "wide.tif"), options=options)
    return "it's packed.tif"


def transposed_depths_in_degrees(path):
    x, y = 4 + DEGREES[1] * np.arange(120), 60 + DEGREES[5] * np.arange(80)
    depths = array(-100 * SLOPE, x, y, axes={"units": "degrees"}, units="cm", positive="down")
    depths.transpose("x", "y").to_zarr(path / "dem.zarr")
    return "dem.zarr/z"


def rising_array_in_degrees(path):
    x, y = 4 + DEGREES[1] * np.arange(120), 60 + DEGREES[5] * np.arange(80)
    array(SLOPE[::-1], x, y[::-1]).rename(x="lon", y="lat").to_netcdf(path / "dem.nc")
    return "dem.nc"


def in_mercator(path, system):
    write_tiff(path / "tile.tif", SLOPE, system, (445_000, 20, 0, 8_390_000, 0, -20))
    gdal.Translate(str(path / "dem.asc"), str(path / "tile.tif"))
    return "dem.asc"


def on_grid(path, transform, values=SLOPE):
    write_raster(path / "dem.tif", values, transform, nodata=None)
    return "dem.tif"


@pytest.mark.parametrize(
    "make",
    [
        in_degrees,
        lambda path: in_degrees(path, None),
        packed_feet_in_degrees,
        transposed_depths_in_degrees,
        rising_array_in_degrees,
        lambda path: in_mercator(path, "EPSG:3857"),
        lambda path: in_mercator(path, "EPSG:3395"),
        lambda path: in_mercator(path, "EPSG:3857+5773"),
        lambda path: on_grid(path, (WEST, 9.85, 1.74, NORTH, 1.74, -9.85)),
        lambda path: on_grid(path, (WEST, 10, 0, NORTH, 0, -20), SLOPE[::2]),
    ],
    ids="degrees unmarked packed transposed rising web world compound rotated oblong".split(),
)
def test_the_command_in_a_refusal_gives_the_true_terrain(folder, make):
    message = folder.refusal("", terrain=f'"{make(folder.path)}"')
    ground = heights(folder, follow(message[message.index("Run `") :]))
    cell = gdal.Open(str(folder.out / "final_depth.tif")).GetGeoTransform()[1]
    assert np.isfinite(ground).sum() * cell**2 == pytest.approx(1200 * 800, rel=0.02)
    assert np.nanmin(ground) == pytest.approx(SLOPE.min(), abs=0.05)
    assert np.nanmax(ground) == pytest.approx(SLOPE.max(), abs=0.05)
    assert np.nanmean(ground[:20]) < np.nanmean(ground[-20:]) - 1
    assert np.nanmean(ground[:, -20:]) < np.nanmean(ground[:, :20]) - 0.1


def test_the_command_for_a_second_raster_makes_it_fit(folder):
    write_tiff(
        folder.path / "n.tif",
        np.full((90, 90), 0.04),
        "EPSG:4326",
        (2.9, 0.002, 0, 51.5, 0, -0.002),
    )
    assert folder.outcome(manning=follow(folder.refusal(manning='"n.tif"'))) == folder.outcome()


def test_a_wave_tank_is_in_metres(folder):
    write_tiff(folder.path / "tank.tif", HEIGHTS, None, (0, 0.01, 0, 0.08, 0, -0.01))
    assert_heights(folder, '"tank.tif"')
    write_tiff(folder.path / "flume.tif", HEIGHTS, None, (2, 0.025, 0, 1, 0, -0.025))
    assert_heights(folder, follow(folder.refusal("", terrain='"flume.tif"').partition("Run")[0]))


def test_holes_are_walls(folder):
    path = folder.path
    write_tiff(path / "dem.tif", HEIGHTS)
    gdal.Warp(str(path / "alpha.tif"), str(path / "dem.tif"), options="-dstalpha -dstnodata None")
    assert_heights(folder, '"alpha.tif"')

    write_tiff(path / "a.tif", HEIGHTS[:, :9], nodata=None)
    write_tiff(
        path / "b.tif",
        HEIGHTS[3:, 9:],
        transform=(WEST + 90, 10, 0, SOUTH + 50, 0, -10),
        nodata=None,
    )
    gdal.BuildVRT(str(path / "gap.vrt"), [str(path / "a.tif"), str(path / "b.tif")])
    expected = HEIGHTS.copy()
    expected[:3, 9:] = np.nan
    assert_heights(folder, '"gap.vrt"', expected)


@pytest.mark.parametrize(
    "mark, scale",
    [(-32768, 0.01), (32767, 0.001), (-999, 0.01), (-99, 1), (999.9, 1), (-3.4e38, 1)],
)
def test_an_undeclared_mark_is_named(folder, mark, scale):
    write_tiff(folder.path / "raw.tif", np.nan_to_num(HEIGHTS / scale, nan=mark), nodata=None)
    options = f"-ot Float32 -a_scale {scale}"
    gdal.Translate(str(folder.path / "dem.tif"), str(folder.path / "raw.tif"), options=options)
    assert_heights(folder, follow(folder.refusal("")))


def test_a_height_that_only_resembles_a_mark_is_ground(folder):
    seabed = np.round(GROUND.clip(0) * 4) - 1001
    write_tiff(folder.path / "dem.tif", seabed)
    assert (seabed == -999).any()
    assert_heights(folder, '"dem.tif"', seabed)
    pit = np.nan_to_num(HEIGHTS, nan=-99)
    write_tiff(folder.path / "dem.tif", pit)
    np.testing.assert_allclose(heights(folder, "{ file = 'dem.tif', nodata = [] }"), pit, atol=1e-3)


def test_an_input_that_would_have_no_effect_is_refused(folder):
    sea = "[[level]]\nmask = 'sea.tif'\nlevel = 1.5\n"
    for mask in [GROUND == NODATA, GROUND * 0]:
        write_raster(folder.path / "sea.tif", mask.astype(float))
        assert "no cell above 0 where the terrain has ground" in folder.refusal(sea)
    write_raster(folder.path / "n.tif", np.arange(96.0).reshape(8, 12) % 5 + 1)
    assert "classes of land use" in folder.refusal(manning='"n.tif"')
    write_raster(folder.path / "n.tif", np.where(GROUND > 0.9, 10, 0.04))
    folder.outcome(manning='"n.tif"')
    assert final_balance(folder.out)["stored"] == pytest.approx(3000, rel=1e-4)
    write_raster(folder.path / "dem.tif", np.full(GROUND.shape, NODATA))
    assert "no ground to flood" in folder.refusal("")
