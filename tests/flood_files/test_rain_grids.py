"""Radar and forecast rain in netCDF and Zarr falls where and when it should, or is refused."""

import re

import numpy as np
import pytest
import xarray
from osgeo import gdal, osr

from flood_scenarios import CELL, NODATA, NORTH, UTM, WEST
from flood_scenarios import final_balance, read_raster, read_table, write_raster
from small_flood import GROUND, Folder

# Three periods of ten minutes, in mm/h, on pixels of 4 by 4 cells that reach past the terrain.
RATES = np.random.default_rng(4).integers(0, 60, (3, 4, 5)).astype(float)
DEPTHS = RATES / 6
X = WEST - 20 + 40 * np.arange(5)
Y = NORTH + 20 - 40 * np.arange(4)
START = np.datetime64("2024-03-31T00:50", "ns")
MINUTES = {"units": "minutes since 2024-03-31 00:50:00"}
# No water flows, so each cell is a rain gauge.
SETTINGS = {"start": "2024-03-31T00:50:00Z", "duration": 1800, "gauge_every": 300, "dry_depth": 0.9}


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def cube(values=RATES, units="mm/h", times=(0, 10, 20), time=MINUTES, x=X, y=Y, bounds=None):
    data = xarray.Dataset(
        {"rain": (("time", "y", "x"), values, {"units": units} if units else {})},
        {"time": ("time", np.array(times), time), "x": x, "y": y},
    )
    if bounds:
        data.time.attrs["bounds"] = "time_bnds"
        data["time_bnds"] = (("time", "ends"), np.array(bounds, float))
    return data


def write(folder, data, name="rain.nc", **options):
    if name.endswith(".zarr"):
        data.to_zarr(folder.path / name, mode="w", **options)
    else:
        data.to_netcdf(folder.path / name, engine="scipy", **options)


def rain(statements="", name="rain.nc"):
    return f'[[rain]]\nrate = {{ file = "{name}"{statements and ", "}{statements} }}\n'


def assert_rain(folder, sections, depths=DEPTHS, **settings):
    """`depths` in mm, for each period of ten minutes."""
    folder.outcome(sections, **{**SETTINGS, **settings})
    on_cells = np.kron(depths[:, 1:3, 1:4], np.ones((4, 4))) * (GROUND != NODATA) / 1000
    final = np.maximum(read_raster(folder.out / "final_depth.tif"), 0)
    np.testing.assert_allclose(final, on_cells.sum(0), atol=2e-6)
    volumes = [float(row["rain"]) for row in read_table(folder.out / "balance.csv")]
    halves = np.repeat(on_cells.sum((1, 2)) * CELL**2 / 2, 2)
    np.testing.assert_allclose(np.diff(volumes), halves, atol=0.01)
    assert final_balance(folder.out)["error"] == 0


def refusal(folder, sections, **settings):
    return folder.refusal(sections, **{**SETTINGS, **settings})


def follow(message):
    return "[[rain]]\n" + re.findall(r"rate = \{ file.*?\}", message)[0] + "\n"


TOTALS = np.cumsum(np.insert(DEPTHS, 0, 7, axis=0), axis=0)
STEPS = [(0, 10), (10, 20), (20, 30)]
FORMS = {
    "rates": (cube(), ""),
    "flux": (cube(RATES / 3600, "kg m-2 s-1"), ""),
    "speed": (cube(RATES / 3.6e6, "m s**-1"), ""),
    "per period": (cube(DEPTHS, "mm/10min"), ""),
    "stated unit": (cube(RATES / 25.4, None), 'unit = "in/h"'),
    "rates before": (cube(times=(10, 20, 30)), 'period = "before"'),
    "before": (cube(DEPTHS, "mm", (10, 20, 30)), 'period = "before"'),
    "after": (cube(DEPTHS * 10, "0.1 mm"), 'period = "after"'),
    "bounds": (cube(DEPTHS, "kg/m2", (5, 15, 25), bounds=STEPS), ""),
    "rates with bounds": (cube(times=(10, 20, 30), bounds=STEPS), ""),
    "total": (cube(TOTALS / 1000, "m", (0, 10, 20, 30)), 'period = "running total"'),
    "total by bounds": (
        cube(DEPTHS.cumsum(0), "kg m**-2", (10, 20, 30), bounds=[(0, 10), (0, 20), (0, 30)]),
        "",
    ),
    "longer": (
        cube(
            np.pad(RATES, [(1, 1), (0, 0), (0, 0)], constant_values=np.nan),
            times=range(-10, 40, 10),
        ),
        "",
    ),
    "seconds": (cube(times=(0, 600, 1200), time={"units": "s"}), ""),
    "days": (cube(times=19813 + np.arange(5, 8) / 144, time={"units": "days since 1970-1-1"}), ""),
    "zone": (cube(time={"units": "minutes since 2024-03-31T01:50:00+01:00"}), ""),
    "said to be UTC": (cube(time={**MINUTES, "time_zone": "UTC"}), ""),
    "zone apart": (cube(time={"units": "minutes since 2024-03-31 01:50:00 +01:00"}), ""),
    "zone west": (cube(time={"units": "minutes since 2024-03-30 21:20 -03:30"}), ""),
    "zone at midnight": (
        cube(times=(110, 120, 130), time={"units": "minutes since 2024-03-31 +01:00"}),
        "",
    ),
    "dates": (cube(times=START + np.arange(3) * np.timedelta64(10, "m"), time={}), ""),
    "turned": (cube().isel(x=slice(None, None, -1), y=slice(None, None, -1)), ""),
    "transposed": (cube().transpose("x", "time", "y"), ""),
    "one member": (cube().expand_dims(member=[3]), ""),
    "kilometres": (cube(x=("x", X / 1e3, {"units": "km"}), y=("y", Y / 1e3, {"units": "km"})), ""),
    "chosen": (cube().assign(quality=lambda data: data.rain * 0), 'variable = "rain"'),
    "lead times": (
        cube(times=(6, 16, 26), time={"units": "minutes"})
        .rename(time="step")
        .assign_coords(valid_time=("step", [0, 10, 20], MINUTES)),
        "",
    ),
}


@pytest.mark.parametrize("form", FORMS)
def test_every_form_of_one_storm_gives_the_same_rain(folder, form):
    data, statements = FORMS[form]
    for name in "rain.nc", "rain.zarr":
        write(folder, data, name)
        assert_rain(folder, rain(statements, name), time_zone='"Europe/Berlin"')


def test_packed_values_in_a_compressed_file(folder):
    packing = {"dtype": "int16", "scale_factor": 0.25, "add_offset": 8, "_FillValue": -1000}
    write(folder, cube(), "plain.nc", encoding={"rain": packing})
    options = "-of netCDF -co FORMAT=NC4 -co ARRAY:COMPRESS=DEFLATE"
    gdal.MultiDimTranslate(
        str(folder.path / "rain.nc"), str(folder.path / "plain.nc"), options=options
    )
    for name in "plain.nc", "rain.nc":
        assert_rain(folder, f'[[rain]]\nrate = "{name}"\n')


def test_grids_and_boxes_add_up(folder):
    write(folder, cube())
    west = f"box = [{WEST}, {NORTH}, {WEST + 40}, {NORTH - 80}]\n"
    depths = DEPTHS + 1
    depths[:, :, 1] += DEPTHS[:, :, 1] + 2
    assert_rain(
        folder, f"{rain()}{rain()}{west}[[rain]]\nrate = 6\n[[rain]]\nrate = 12\n{west}", depths
    )


def from_utm(crs, x, y):
    systems = [osr.SpatialReference(), osr.SpatialReference()]
    for system, text in zip(systems, (f"EPSG:{UTM}", crs)):
        system.SetFromUserInput(text)
        system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    points = np.stack([x.ravel(), y.ravel()], 1)
    moved = np.array(osr.CoordinateTransformation(*systems).TransformPoints(points))
    return moved[:, 0].reshape(x.shape), moved[:, 1].reshape(x.shape)


POLAR = "+proj=stere +lat_0=90 +lat_ts=60 +lon_0=10 +R=6370040 +units=km"
ROTATED = "+proj=ob_tran +o_proj=longlat +o_lon_p=0 +o_lat_p=40 +lon_0=10 +R=6371229 +type=crs"
POLE: dict = {"grid_north_pole_latitude": 40.0, "grid_north_pole_longitude": -170.0}


@pytest.mark.parametrize(
    "crs, mapping, size, across",
    [
        ("EPSG:3035", {"crs_wkt": osr.GetUserInputAsWKT("EPSG:3035")}, 1000, 60),
        (POLAR, {"proj4_params": POLAR}, 1, 60),
        (ROTATED, {"grid_mapping_name": "rotated_latitude_longitude", **POLE}, 0.02, 60),
        ("EPSG:4326", None, 0.01, 60),
        ("EPSG:4326", None, 0.25, 1440),  # from 0 to 360, so the terrain lies at both ends
    ],
)
def test_each_cell_gets_the_pixel_over_it_in_another_projection(folder, crs, mapping, size, across):
    west, north, cell = 283_000, 5_720_000, 50
    write_raster(folder.path / "dem.tif", np.zeros((150, 300)), (west, cell, 0, north, 0, -cell))
    centres = np.meshgrid(np.arange(300) + 0.5, np.arange(150) + 0.5)
    x, y = from_utm(crs, west + cell * centres[0], north - cell * centres[1])
    left, top = x.min() - size if across < 1440 else 0, y.max() + size
    rates = np.random.default_rng(5).integers(1, 99, (40, across))
    pixels = np.arange(across) + 0.5
    data = cube(np.stack([rates] * 3), x=left + size * pixels, y=top - size * pixels[:40])
    if mapping:
        data.rain.attrs["grid_mapping"] = "projection"
        data["projection"] = ((), 0, mapping)
    else:
        data = data.rename(x="lon", y="lat")
    columns, rows = (x - left) / size, (top - y) / size
    expected = rates[np.floor(rows).astype(int), np.floor(columns).astype(int)] / 2000
    near_edge = np.minimum(abs(columns - columns.round()), abs(rows - rows.round())) < 0.002
    assert len(np.unique(expected)) > 1 and near_edge.mean() < 0.03
    for name in "rain.nc", "rain.zarr":
        write(folder, data, name)
        folder.outcome(rain(name=name), **SETTINGS)
        depth = read_raster(folder.out / "final_depth.tif")
        np.testing.assert_allclose(depth[~near_edge], expected[~near_edge], atol=2e-6)


def changed(values, at, value):
    values = values.copy()
    values[at] = value
    return values


HOLE = (2, 1, 3)
FIVES = np.repeat(RATES, 2, axis=0)
GAPS = {
    "pixel": (cube(changed(RATES, HOLE, np.nan)), "01:10:00 UTC has no value at x = 500100", HOLE),
    "side": (cube().isel(x=slice(3)), "does not reach x = 500100", np.s_[:, :, 3]),
    "late": (cube().isel(time=[1, 2]), "from 2024-03-31 00:50:00 UTC to 2024-03-31 01:00:00", 0),
    "early": (cube().isel(time=[0, 1]), "no rain from 2024-03-31 01:10:00", 2),
    "between": (
        cube(FIVES, times=range(0, 30, 5)).drop_isel(time=[2, 3]),
        "from 2024-03-31 01:00",
        1,
    ),
    "bounds": (cube(bounds=STEPS).isel(time=[0, 2]), "no rain from 2024-03-31 01:00", 1),
}


@pytest.mark.parametrize("gap", GAPS)
def test_a_gap_is_refused_unless_it_is_stated_to_be_dry(folder, gap):
    data, cause, dry = GAPS[gap]
    write(folder, data)
    message = refusal(folder, rain())
    assert cause in message
    assert_rain(folder, follow(message), changed(DEPTHS, dry, 0))


def test_nothing_off_the_terrain_is_read(folder):
    chunks = {"rain": {"chunks": (1, 4, 5)}}
    wide = cube(changed(RATES, np.s_[:, 0], np.nan)).reindex(x=X[0] + 40 * np.arange(300))
    write(folder, wide.reindex(time=[-10, 0, 10, 20, 30]), "rain.zarr", encoding=chunks)
    for unneeded in "0.0.0", "4.0.0", "2.0.59":
        (folder.path / "rain.zarr/rain" / unneeded).write_text("not a chunk")
    assert_rain(folder, rain(name="rain.zarr"))
    (folder.path / "rain.zarr/rain/3.0.0").unlink()
    assert "3.0.0: this Zarr chunk is missing" in refusal(folder, rain(name="rain.zarr"))


def test_remedies_give_the_right_rain(folder):
    write(folder, cube(DEPTHS, "mm", (10, 20, 30)))
    assert_rain(folder, follow(refusal(folder, rain())))
    write(folder, cube(units=None))
    assert_rain(folder, follow(refusal(folder, rain())))
    write(folder, cube(changed(RATES, HOLE, -3)))
    marked = follow(refusal(folder, rain()))
    assert_rain(folder, follow(refusal(folder, marked)), changed(DEPTHS, HOLE, 0))
    write(folder, cube(FIVES, times=range(0, 30, 5)).drop_isel(time=3))
    assert 'spacing = "uneven"' in refusal(folder, rain())
    assert_rain(folder, rain('spacing = "uneven"'))


@pytest.mark.parametrize(
    "data, statements, cause",
    [
        (cube(units="dBZ"), "", '"dBZ" is no unit of rain'),
        (cube(units="m/s"), "", "Check its unit"),
        (cube(times=(0, 20, 10)), "", "times must rise"),
        (cube(times=(0, 10, 10)), "", "times must rise"),
        (cube(times=(0, np.nan, 20)), "", "are missing"),
        (cube(times=(100, 110, 120)), 'gaps = "dry"', "and none in the run"),
        (cube(x=X + 9000), 'gaps = "dry"', "the terrain lies off it"),
        (cube(time={}), "", "no dimension with times"),
        (cube(time={"units": "h"}).assign(issued=((), 0, MINUTES)), "", "no dimension with times"),
        (cube().isel(time=0), "", "no dimension with times"),
        (cube().isel(time=[0]), "", "nothing says how long"),
        (cube(time={**MINUTES, "calendar": "360_day"}), "", 'calendar "360_day"'),
        (cube(time={"units": "hours since 0001-01-01"}), "", 'count from "0001-01-01"'),
        (cube(time={**MINUTES, "time_zone": "CET"}), "", 'its time_zone is "CET"'),
        (cube().assign_attrs(timezone="Asia/Tokyo"), "", 'its timezone is "Asia/Tokyo"'),
        (cube(units="mm/h*10"), "", "is no unit of rain"),
        (cube(units="mm/h x 32"), "", "is no unit of rain"),
        (cube(time={"units": "months since 2024-01-01"}), "", "no known length"),
        (cube(bounds=[(0, 15), (10, 20), (20, 30)]), "", "overlaps another"),
        (cube().expand_dims(member=[1, 2]), "", '2 grids along "member"'),
        (cube(), 'period = "running total"', "it holds rates"),
        (cube(), 'period = "end"', 'period must be "before" or "after" or "running total"'),
        (cube(-TOTALS, "mm", (0, 10, 20, 30)), 'period = "running total"', "cannot fall"),
    ],
)
def test_mistakes_are_named(folder, data, statements, cause):
    write(folder, data)
    assert cause in refusal(folder, rain(statements))


@pytest.mark.parametrize("dtype", ["int8", "int16", "float32"])
def test_a_file_that_is_cut_short_is_refused(folder, dtype):
    data = cube().reindex(x=X[0] + 40 * np.arange(900), fill_value=0).astype(dtype)
    write(folder, data)
    assert_rain(folder, rain())
    whole = (folder.path / "rain.nc").read_bytes()
    for missing in 4, 100, 2000, len(whole) // 2:
        (folder.path / "rain.nc").write_bytes(whole[:-missing])
        assert "cut short" in refusal(folder, rain())


def test_mistakes_around_the_file_are_named(folder):
    write(folder, cube().rename(x="lon", y="lat").assign_coords(lon=X / 1e5, lat=Y / 1e5))
    assert "must say when the run begins" in refusal(folder, rain(), start=None)
    assert "neither netCDF nor Zarr" in refusal(folder, rain(name="dem.tif"))
    write_raster(folder.path / "dem.tif", GROUND, epsg=None)
    assert "the terrain has no coordinate system" in refusal(folder, rain())
