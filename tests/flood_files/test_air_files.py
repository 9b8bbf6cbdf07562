"""Wind and pressure, as weather services write them, are read rightly or refused by name."""

import numpy as np
import pytest
import xarray
from osgeo import osr

from flood_scenarios import UTM, read_raster, write_raster
from local_cluster import program, run
from small_flood import Folder

# Cells of 1 km, 200 km east of their zone's middle. The true north lies 2.4 degrees to the left.
PLACE = (700_000, 1000, 0, 5_800_000, 0, -1000)
SETTINGS = {
    "start": "2024-01-31T18:00:00Z",
    "duration": 3600,
    "initial_level": 3,
    "gauge_every": 3600,
}
TIME = ("time", [0, 1], {"units": "hours since 2024-01-31 18:00"})
DEGREES = {"time": TIME, "lat": np.arange(54, 50, -0.25), "lon": np.arange(0, 360, 0.25)}
WIND = "[[wind]]\nspeed = 25\ndirection = 216.8699\n"  # 15 m/s to the east, and 20 to the north


@pytest.fixture
def folder(tmp_path):
    folder = Folder(tmp_path)
    write_raster(tmp_path / "dem.tif", np.zeros((20, 20)), PLACE)
    return folder


def rise(folder, sections, **settings):
    result = folder.run(sections, **(SETTINGS | settings))
    assert result.status == 0, result.stderr
    return read_raster(folder.out / "final_depth.tif") - 3


def assert_alike(folder, sections, plainly, **settings):
    expected = rise(folder, plainly)
    assert np.abs(expected).max() > 0.01
    np.testing.assert_allclose(
        rise(folder, sections, **settings), expected, atol=2e-3 * np.abs(expected).max()
    )


def write(folder, axes=DEGREES, **variables):
    shape = [len(axis[1] if isinstance(axis, tuple) else axis) for axis in axes.values()]
    arrays = {
        name: (tuple(axes), value + np.zeros(shape), said)
        for name, (value, said) in variables.items()
    }
    xarray.Dataset(arrays, axes).to_netcdf(folder.path / "air.nc", engine="scipy")


def grids(section, more="", **variables):
    lines = [
        f'{key} = {{ file = "air.nc", variable = "{name}"{more} }}\n'
        for key, name in variables.items()
    ]
    return f"[[{section}]]\n" + "".join(lines)


def moved(points, source, target):
    systems = [osr.SpatialReference() for _ in range(2)]
    for system, code in zip(systems, (source, target)):
        system.ImportFromEPSG(code)
        system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return np.array(osr.CoordinateTransformation(*systems).TransformPoints(points))[:, :2]


def test_a_direction_counts_from_the_true_north(folder):
    turned = rise(folder, "[[wind]]\nspeed = 25\ndirection = 272.435\n")
    assert np.abs(turned - turned[::-1]).max() < 0.01 * turned.max()


@pytest.mark.parametrize(
    "label, speed",
    [("wind speed (m/s)", 25), ("WSPD [kt]", 48.596), ("speed (km/h)", 90), ("ff (mph)", 55.923)],
)
def test_a_station_gives_both_columns(folder, label, speed):
    rows = [f"2024-01-31 {hour}:00Z,{speed},216.8699\n" for hour in (18, 19)]
    (folder.path / "mast.csv").write_text(f"date,{label},direction (deg)\n" + "".join(rows))
    sections = '[[wind]]\nspeed = { file = "mast.csv", column = 2 }\n'
    sections += 'direction = { file = "mast.csv", column = "direction" }\n'
    assert_alike(folder, sections, WIND)


def test_the_wind_veers_through_the_north(folder):
    (folder.path / "short.csv").write_text("0,340\n3600,20\n")
    (folder.path / "long.csv").write_text("0,340\n1799.9,360\n1800.1,0\n3600,20\n")
    wind = '[[wind]]\nspeed = 25\ndirection = "{}.csv"\n'
    assert_alike(folder, wind.format("short"), wind.format("long"))
    write(folder, dd=(np.array([340, 20])[:, None, None], {"units": "degree"}))
    assert_alike(folder, grids("wind", direction="dd") + "speed = 25\n", wind.format("long"))


def test_grids_give_the_wind_in_parts_and_take_a_factor(folder):
    write(folder, u10=(7.5, {"units": "m s**-1"}), v10=(10, {"units": "m s-1"}))
    assert_alike(folder, grids("wind", east="u10", north="v10") + "factor = 2\n", WIND)


def test_a_wind_along_the_axes_of_another_projection_is_turned(folder):
    polar, middle = 3413, moved([(710_000, 5_790_000)], UTM, 4326)[0]
    here, north = moved([middle, middle + (0, 0.01)], 4326, polar)
    up = (north - here) / np.hypot(*(north - here))
    wind = 20 * up + 15 * np.array([up[1], -up[0]])
    around = np.arange(-40e3, 40e3, 2500)
    parts = {
        axis + "w": (part, {"units": "m/s", "standard_name": axis + "_wind"})
        for axis, part in zip("xy", wind)
    }
    write(folder, {"time": TIME, "y": here[1] + around, "x": here[0] + around}, **parts)
    assert_alike(folder, grids("wind", f', crs = "EPSG:{polar}"', east="xw", north="yw"), WIND)


@pytest.mark.parametrize("unit, value", [("hPa", 963), ("Pa", 96_300), ("mb", 963), ("kPa", 96.3)])
def test_a_level_follows_the_pressure(folder, unit, value):
    level = '[[level]]\nedge = "west"\nlevel = {}\n'
    follows = level.format(3) + "reference_pressure = 1013.25\n"
    (folder.path / "p.csv").write_text(f"time,pressure ({unit})\n0,{value}\n3600,{value}\n")
    assert_alike(folder, follows + '[[pressure]]\npressure = "p.csv"\n', level.format(3.4997))
    write(folder, msl=(value, {"units": unit}))
    assert_alike(
        folder, follows + grids("pressure", pressure="msl") + "factor = 2\n", level.format(3.9995)
    )


def test_coriolis_takes_the_terrain_s_latitude(folder):
    stated = rise(folder, WIND, coriolis="{ latitude = 52.22 }")
    effect = np.abs(stated - rise(folder, WIND)).max()
    assert np.abs(rise(folder, WIND, coriolis="true") - stated).max() < 0.005 * effect
    write_raster(folder.path / "dem.tif", np.zeros((20, 20)), PLACE, epsg=None)
    assert "coriolis = { latitude" in folder.refusal(WIND, **SETTINGS, coriolis="true")


HOLE = np.array([1000, np.nan])[:, None, None]


@pytest.mark.parametrize(
    "axes, value, said, message",
    [
        (DEGREES, 1000, {}, 'unit = "hPa"'),
        (DEGREES, 100_000, {"units": "hPa"}, "would be 100000 hPa"),
        (DEGREES, HOLE, {"units": "hPa"}, "grid of 2024-01-31 19:00:00 UTC has no pressure"),
        (DEGREES, 1000, {"units": "hPa", "standard_name": "surface_air_pressure"}, "at sea level"),
        (DEGREES | {"lon": np.arange(0, 6, 0.1)}, 1000, {"units": "hPa"}, "does not reach x = 6"),
        (
            DEGREES | {"time": ("time", [-1, 0], TIME[2])},
            1000,
            {"units": "hPa"},
            "its grids run from",
        ),
    ],
)
def test_grids_that_cannot_be_meant_are_refused(folder, axes, value, said, message):
    write(folder, axes, p=(value, said))
    refusal = folder.refusal(grids("pressure", pressure="p"), **SETTINGS)
    assert "air.nc: " in refusal and message in refusal


@pytest.mark.parametrize(
    "sections, message",
    [
        ("[[wind]]\nspeed = 120\ndirection = 0", ":8: the wind speed would be 120 m/s"),
        ("[[wind]]\nspeed = 12\ndirection = 999", ":9: the wind direction would be 999"),
        ("[[wind]]\nspeed = 12", ':7: [[wind]] needs the key "direction"'),
        ("[[wind]]\nspeed = 12\nnorth = 1", ":8: give either north or speed"),
        (WIND + "drag = 1.5", ":10: drag is the whole coefficient"),
        (WIND + WIND, ":10: a scenario has one wind"),
        ("[[pressure]]\npressure = 980", ":8: a pressure that is the same everywhere"),
        (
            '[[level]]\nedge = "west"\nlevel = 3\nreference_pressure = 1013',
            ":10: add a [[pressure]]",
        ),
    ],
)
def test_a_mistake_is_refused_with_its_line(folder, sections, message):
    assert "scenario.toml" + message in folder.refusal(sections, **SETTINGS)


def test_a_mark_for_missing_wind_is_told_from_a_breeze(folder):
    wind = '[[wind]]\nspeed = { file = "mast.csv", unit = "knots" }\ndirection = 99\n'
    (folder.path / "mast.csv").write_text("0,1\n900,1\n1800,9.9\n3600,1\n")
    assert rise(folder, wind).any()
    (folder.path / "mast.csv").write_text("0,1\n900,1\n1800,99\n3600,1\n")
    assert "mast.csv:3: 99 looks like a mark" in folder.refusal(wind, **SETTINGS)


def test_live_grids_must_cover_the_run_at_first(folder):
    write(folder, u=(15, {"units": "m/s"}), v=(20, {"units": "m/s"}))
    wind = grids("wind", ", live = true", east="u", north="v")
    assert_alike(folder, wind, WIND)
    assert "its grids run from" in folder.refusal(wind, **SETTINGS | {"duration": 4000})


def test_a_newer_version_replaces_only_the_times_that_it_spans(folder):
    def run_with(seconds, speeds, more=", live = true"):
        axes = DEGREES | {"time": ("time", seconds, {"units": "s"})}
        write(folder, axes, ff=(np.array(speeds)[:, None, None], {"units": "m/s"}))
        return folder.run(
            grids("wind", more, speed="ff") + "direction = 270\n", **SETTINGS | {"gauge_every": 20}
        )

    merged = run_with([0, 1000, 1200, 2400, 3600], [5, 5, 30, 20, 7], more="").digest
    assert "has no wind speed" in run_with([0, 1800, 3600], [5, 6, np.nan]).stderr
    assert run_with([0, 1000, 1800, 3600], [5, 5, 6, 7]).digest != merged
    record = (folder.out / "forcing_used.csv").read_text()
    before = set((folder.path / "air.nc.versions").iterdir())
    run_with([1200, 2400], [30, 20])
    [newer] = set((folder.path / "air.nc.versions").iterdir()) - before
    (folder.path / "used.csv").write_text(f"{record}1,1,0,{newer.stem},air.nc\n")
    repeat = "--repeat", folder.path / "used.csv", "--out", folder.out
    result = run(program("polder-flood-serial"), folder.path / "scenario.toml", *repeat)
    assert result.digest == merged
