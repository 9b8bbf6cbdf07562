"""One storm, in the dialects of weather files, gives one surge, or a refusal whose remedy does."""

import random
import re

import netCDF4
import numpy as np
import pytest
import xarray
from osgeo import osr

from flood_files.test_air_files import PLACE
from flood_scenarios import read_raster, write_raster
from small_flood import Folder

SETTINGS = {"start": "2024-01-31T18:00:00Z", "duration": 3600, "initial_level": 3}
SETTINGS["gauge_every"] = 3600
HOUR = np.timedelta64(3600 * 10**9, "ns")
HOURS = np.arange(-6, 7)
TIMES = np.datetime64("2024-01-31T18:00", "ns") + HOURS * HOUR
LAMBERT = "+proj=lcc +lat_0=50 +lon_0=-15 +lat_1=50 +lat_2=50 +R=6371229"
MAPPING = {
    "grid_mapping_name": "lambert_conformal_conic",
    "latitude_of_projection_origin": 50.0,
    "longitude_of_central_meridian": -15.0,
    "standard_parallel": 50.0,
    "earth_radius": 6371229.0,
}
BEGAN, LEAD = {"standard_name": "forecast_reference_time"}, {"standard_name": "forecast_period"}
# What a user knows, where a refusal leaves a blank.
BLANKS = {"EPSG:CODE": LAMBERT, "YYYY-MM-DD hh:mm": "2024-01-31 12:00"}


def moved(x, y, source, target):
    systems = [osr.SpatialReference() for _ in range(2)]
    for system, text in zip(systems, (source, target)):
        system.SetFromUserInput(text)
        system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    points = osr.CoordinateTransformation(*systems).TransformPoints(np.c_[np.ravel(x), np.ravel(y)])
    return [np.array(points)[:, axis].reshape(np.shape(x)) for axis in (0, 1)]


def storm(longitude, latitude, dimensions, turn=1, **said):
    """It grows with time and towards the north-east, so that any shift shows."""
    east = (longitude + 180) % 360 - 180
    speed = 15 + HOURS[:, None, None] + np.clip(3 * (east - 6) + 3 * (latitude - 52), -20, 20)
    wind = speed * (0.6 + 0.8j) / turn
    parts = {"u10": wind.real, "v10": wind.imag}
    said["units"] = "m s**-1"
    arrays = {name: (("time", *dimensions), part, said) for name, part in parts.items()}
    return xarray.Dataset(arrays, {"time": TIMES})


def in_degrees(longitudes):
    axes = {"lon": longitudes, "lat": np.arange(55, 49, -0.5)}
    return storm(*np.meshgrid(*axes.values()), ("lat", "lon")).assign_coords(axes)


def on_lambert(*dropped, **said):
    middle = moved(6.1, 52.2, "EPSG:4326", LAMBERT)
    x, y = (at + 10e3 * np.arange(-8, 9) for at in middle)
    places = np.meshgrid(x, y)
    lon, lat = moved(*places, LAMBERT, "EPSG:4326")
    north = np.array(moved(lon, lat + 1e-3, "EPSG:4326", LAMBERT)) - places
    turn = np.exp(1j * np.arctan2(*north)) if said else 1
    data = storm(lon, lat, ("y", "x"), turn, grid_mapping="lambert", **said)
    data = data.assign_coords(x=("x", x, {"units": "m"}), y=("y", y, {"units": "m"}))
    data = data.assign_coords(longitude=(("y", "x"), lon), latitude=(("y", "x"), lat))
    return data.assign_coords(lambert=((), 0, MAPPING)).drop_vars(dropped)


MAPS = {
    "degrees": lambda: in_degrees(np.arange(0, 10, 0.5)),
    "over Greenwich": lambda: in_degrees(np.arange(-10, 10, 0.5) % 360),
    "mapping": lambda: on_lambert("longitude", "latitude"),
    "lost mapping": lambda: on_lambert("lambert"),
    "lost mapping and degrees?": lambda: on_lambert("lambert", "longitude", "latitude"),
    "no axes": lambda: on_lambert("lambert", "x", "y"),
    "along lost axes": lambda: on_lambert("lambert", "x", "y", GRIB_uvRelativeToGrid=1),
}


def by_steps(data):
    data = data.rename(time="step").assign_coords(step=("step", TIMES - TIMES[0], LEAD))
    return data.assign_coords(time=((), TIMES[0], BEGAN))


def by_runs(data):
    return data.assign_coords(time=("time", TIMES - 3 * HOUR, BEGAN), step=((), 3 * HOUR, LEAD))


def counted(data, unit="hours"):
    return data.assign_coords(time=("time", HOURS + 6.0, {"units": unit}))


CLOCKS = {
    "dates": lambda data: data,
    "steps": by_steps,
    "steps of one run": lambda data: by_steps(data)
    .expand_dims("time")
    .assign_coords(valid_time=(("time", "step"), TIMES[None])),
    "runs": by_runs,
    "runs and valid times": lambda data: by_runs(data).assign_coords(valid_time=("time", TIMES)),
    "longer steps": lambda data: data.isel(time=[4, 5, 6, 9, 12]),
    "gap outside the run": lambda data: data.isel(time=[0, 1, 6, 7, 8]),
    "gap at the end?": lambda data: data.isel(time=[0, 3, 12]),
    "gap?": lambda data: data.isel(time=[0, 1, 11, 12]),
    "date in an attribute?": lambda data: counted(data).assign_attrs(initial_time="01/31/2024"),
    "date in an odd unit?": lambda data: counted(data, "hours_since_2024-01-31 12:00"),
}


def members(**labels):
    scales = xarray.DataArray([1, 0.5, 0.25], dims="member")
    along = {name: ("member", values) for name, values in labels.items()}
    return lambda data: data.assign(
        {name: (part * scales).assign_attrs(part.attrs) for name, part in data.items()}
    ).assign_coords(along)


EXTRAS = {
    "none": lambda data: data,
    "at 10 m": lambda data: data.assign_coords(height=((), 10.0, {"units": "m"})),
    "a thermometer's height?": lambda data: data.assign_coords(height=((), 2.0, {"units": "m"})),
    "members in text": members(member=["01", "02", "03"]),
    "members with names": members(member=["m1", "control", "m2"]),
    "members with weights": members(realization=[1, 2, 3], weight=[0.5, 0.3, 0.2]),
}
FILES = ["air.nc", "classic.nc", "air.zarr", "groups.nc", "fort.222"]


def write(folder, data, name="air.nc", **keys):
    group = "surface/" if name == "groups.nc" else ""
    if name.endswith("zarr"):
        data.to_zarr(folder.path / name, mode="w")
    else:
        form = "NETCDF3_64BIT" if name == "classic.nc" else "NETCDF4"
        data.to_netcdf(folder.path / name, format=form, group=group or None)
    more = ", member = 1" * ("member" in data.dims)
    return "[[wind]]\n" + "".join(
        f'{key} = {{ file = "{name}", variable = "{group}{variable}"{more} }}\n'
        for key, variable in (keys or {"east": "u10", "north": "v10"}).items()
    )


def surge(folder, sections, refusals=0):
    for _ in range(refusals):
        line = re.search(r"(\w+) = \{ file.*\}", folder.refusal(sections, **SETTINGS))
        sections = re.sub(f"(?m)^{line[1]} = .*", line[0], sections)
        for blank, answer in BLANKS.items():
            sections = sections.replace(blank, answer)
    result = folder.run(sections, **SETTINGS)
    assert result.status == 0, result.stderr
    return read_raster(folder.out / "final_depth.tif") - 3


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = Folder(tmp_path_factory.mktemp("weather"))
    write_raster(folder.path / "dem.tif", np.zeros((20, 20)), PLACE)
    return folder


@pytest.fixture(scope="module")
def expected(folder):
    rise = surge(folder, write(folder, MAPS["degrees"]()))
    assert rise.max() > 0.1
    return pytest.approx(rise, abs=2e-3 * rise.max())


def dialects():
    """Each feature alone, and then drawn together. One that ends in ? is ambiguous."""
    tables = [list(table) for table in (MAPS, CLOCKS, EXTRAS, FILES)]
    plain = [table[0] for table in tables]
    for at, table in enumerate(tables):
        yield from ([*plain[:at], one, *plain[at + 1 :]] for one in table[1:])
    yield ["mapping", *plain[1:3], "air.zarr"]
    draw = random.Random(1)
    yield from ([draw.choice(table) for table in tables] for _ in range(20))


@pytest.mark.parametrize("dialect", dialects(), ids=", ".join)
def test_each_dialect_gives_the_same_surge(folder, expected, dialect):
    place, clock, extra, name = dialect
    sections = write(folder, EXTRAS[extra](CLOCKS[clock](MAPS[place]())), name)
    assert surge(folder, sections, refusals=2 * "".join(dialect).count("?")) == expected


@pytest.mark.parametrize("unit, refusals", [("degrees", 0), ("Degree true", 1)])
def test_a_direction_along_the_grid_is_turned(folder, expected, unit, refusals):
    data = on_lambert(GRIB_uvRelativeToGrid=1)
    data["ff"] = np.hypot(data.u10, data.v10).assign_attrs(data.u10.attrs)
    whence = np.degrees(np.arctan2(data.u10, data.v10)) + 180
    data["dd"] = whence.assign_attrs(data.u10.attrs, units=unit)
    assert surge(folder, write(folder, data, speed="ff", direction="dd"), refusals) == expected


@pytest.mark.parametrize(
    "said, level, message",
    [
        ({"standard_name": "eastward_sea_water_velocity"}, {}, "east needs the eastward wind"),
        ({"standard_name": "eastward_wind standard_error"}, {}, "east needs the eastward wind"),
        ({"long_name": "10 metre V wind component"}, {}, "east needs the eastward wind"),
        ({"long_name": "100 metre U wind component"}, {}, "east needs the eastward wind"),
        ({}, {"heightAboveGround": ((), 100, {"units": "m"})}, "not at 10 m"),
        ({}, {"level": ((), 850, {"units": "hPa"})}, "not at 10 m"),
    ],
)
def test_what_is_not_the_wind_at_10_m_is_refused(folder, said, level, message):
    data = MAPS["degrees"]().assign_coords(level)
    data.u10.attrs.update(said)
    assert message in folder.refusal(write(folder, data), **SETTINGS)


def test_one_row_of_latitudes_places_no_grid(folder):
    data = MAPS["no axes"]().isel(y=[8])
    assert "form no grid" in folder.refusal(write(folder, data), **SETTINGS)


def test_runs_with_no_lead_time_are_refused(folder):
    data = by_runs(MAPS["degrees"]()).drop_vars("step")
    assert "at which their forecasts began" in folder.refusal(write(folder, data), **SETTINGS)


def test_grids_that_were_never_written_are_missing(folder):
    sections = write(folder, MAPS["degrees"]().drop_vars("u10"))
    with netCDF4.Dataset(folder.path / "air.nc", "a") as file:
        east = file.createVariable("u10", "i2", ("time", "lat", "lon"))
        east.setncatts({"units": "m/s", "scale_factor": 0.001})
        east[:7] = 5
    assert "19:00:00 UTC has no eastward wind" in folder.refusal(sections, **SETTINGS)


def test_latitudes_in_grads_turn_the_water_as_their_degrees_do(tmp_path):
    folder = Folder(tmp_path)
    place = (590_000, 1000, 0, 2_210_000, 0, -1000)
    write_raster(tmp_path / "dem.tif", np.zeros((20, 20)), place, epsg=27572)
    wind = "\n[[wind]]\nspeed = 25\ndirection = 270"
    found, right, wrong = (
        surge(folder, f"coriolis = {value}{wind}")
        for value in ("true", "{ latitude = 46.8 }", "{ latitude = 52 }")
    )
    assert np.abs(found - right).max() < 0.05 * np.abs(wrong - right).max()


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("records", [[], ["time"]])
def test_a_classic_header_must_fit_its_file(folder, form, records):
    data, file = MAPS["degrees"](), folder.path / "air.nc"
    sections = write(folder, data)
    data.to_netcdf(file, format=form, engine="netcdf4", unlimited_dims=records)
    whole = file.read_bytes()
    assert "cut short" not in folder.run(sections, **SETTINGS).stderr
    count = whole.index(b"_FillValue") - (12 if form.endswith("DATA") else 8)
    for damaged in whole[:-1], whole[:count] + b"\x10" + whole[count + 1 :]:
        file.write_bytes(damaged)
        assert "or damaged" in folder.refusal(sections, **SETTINGS)


def test_a_huge_dimension_is_refused_unread(folder):
    with netCDF4.Dataset(folder.path / "huge.nc", "w") as file:
        for name, size in {"time": 2, "y": 2, "x": 30_000_000}.items():
            file.createDimension(name, size)
            file.createVariable(name, "f4", (name,), zlib=True)
        file.createVariable("u", "f4", ("time", "y", "x"), zlib=True)
    wind = '[[wind]]\neast = "huge.nc"\nnorth = 0'
    assert "has 30000000 places" in folder.refusal(wind, **SETTINGS)
