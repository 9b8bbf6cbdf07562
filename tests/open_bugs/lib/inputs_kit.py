"""What the scripts about grids of weather, levee lines and tables of members share. It builds on files_kit.

Each reader returns numbers, or a files_kit.Refusal, for files_kit.judge.
"""
import itertools
import os

import numpy as np
import xarray as xr
from osgeo import ogr, osr

import rig
from files_kit import SOUTH, START, WEST, WORK, Refusal, crs_of, forecast, table, tif

T0 = np.datetime64(START[:-1], "ns")
HOUR = np.timedelta64(3600_000_000_000, "ns")
CORES = os.sched_getaffinity(0)
_numbers = itertools.count()


def moved(x, y, source, target):
    points = osr.CoordinateTransformation(crs_of(source), crs_of(target)).TransformPoints(
        np.c_[np.ravel(x), np.ravel(y)]
    )
    return tuple(np.array(points)[:, axis].reshape(np.shape(x)) for axis in (0, 1))


def degrees(step=0.25):
    """Coordinates of latitude and longitude around the lake."""
    return {
        "latitude": (
            "latitude",
            np.arange(54, 51, -step),
            {"units": "degrees_north", "standard_name": "latitude"},
        ),
        "longitude": (
            "longitude",
            np.arange(-4, 0, step),
            {"units": "degrees_east", "standard_name": "longitude"},
        ),
    }


def west_wind(speeds, dimensions, coordinates, **attributes):
    """A dataset of u10 and v10. `speeds` is spread over the dimensions that it lacks at its end."""
    data = xr.Dataset(coords=coordinates)
    speeds = np.asarray(speeds, "f4")
    speeds = speeds.reshape(speeds.shape + (1,) * (len(dimensions) - speeds.ndim))
    speeds = np.broadcast_to(
        speeds, [data.sizes.get(name, size) for name, size in zip(dimensions, speeds.shape)]
    )
    for name, values in (("u10", speeds), ("v10", 0 * speeds)):
        data[name] = (dimensions, values, {"units": "m s**-1"} | attributes)
    return data


def lake(sections, blamed, hours=6, crs="EPSG:27700", west=WEST, south=SOUTH):
    """The level at the east shore of a lake of 8 km, in cm, after each hour. On one core, where a race between readers is rare."""
    os.sched_setaffinity(0, {sorted(CORES)[os.getpid() % len(CORES)]})
    tif("lake.tif", np.full((8, 8), -2), crs, west, south, cell=1000)
    out = forecast(
        (
            'terrain = "lake.tif"\nmanning = 0.1\ninitial_level = 0\nduration ='
            f' {3600 * hours}\ngauge_every = 3600\nstart = {START}\n[[gauge]]\nname = "shore"\nx ='
            f" {west + 7500}\ny = {south + 3500}\n{sections}\n"
        ),
        blamed,
    )
    return (
        out
        if isinstance(out, Refusal)
        else np.round([100 * float(row["level"]) for row in table(out, "gauges.csv")][1:], 1)
    )


def surge(data, stated="", **options):
    """The same, under the wind of a dataset."""
    name = f"wind{next(_numbers)}.nc"
    data.to_netcdf(WORK / name)
    parts = (
        f'{key} = {{ file = "{name}", variable = "{variable}"{stated and ", "}{stated} }}'
        for key, variable in (("east", "u10"), ("north", "v10"))
    )
    return lake("[[wind]]\n" + "\n".join(parts), name, **options)


def lines(name, features, crs="EPSG:27700", field="crest", kind=ogr.OFTReal):
    """Writes features of (points, the field's value). Points count from the terrain's south-west corner."""
    driver = {"gpkg": "GPKG", "shp": "ESRI Shapefile", "geojson": "GeoJSON"}[name.split(".")[-1]]
    name = f"{next(_numbers)}-{name}"
    file = ogr.GetDriverByName(driver).CreateDataSource(str(WORK / name))
    layer = file.CreateLayer(
        "levees",
        crs and crs_of(crs),
        ogr.wkbLineString25D if len(features[0][0][0]) == 3 else ogr.wkbLineString,
    )
    layer.CreateField(ogr.FieldDefn(field, kind))
    for points, value in features:
        feature = ogr.Feature(layer.GetLayerDefn())
        text = ",".join(" ".join(map(str, (WEST + x, SOUTH + y, *z))) for x, y, *z in points)
        feature.SetGeometry(ogr.CreateGeometryFromWkt(f"LINESTRING ({text})"))
        if value is not None:
            feature.SetField(0, value)
        layer.CreateFeature(feature)
    return name


def polder(levee, sea, blamed="", crs="EPSG:27700", unit=None, stated=""):
    """The depth in m after 20 minutes behind a levee at x = 100, on ground at 1 m, with the sea in the west."""
    tif("polder.tif", np.full((20, 20), 1 / 0.3048 if unit == "ft" else 1), crs, unit=unit)
    (WORK / "sea.csv").write_text(f"0,1\n600,{sea}\n1200,{sea}\n")
    out = forecast(
        (
            f'terrain = {{ file = "polder.tif"{stated} }}\nmanning = 0.04\nduration = 1200\n'
            '[[level]]\nedge = "west"\nlevel = "sea.csv"\n'
            f'[[gauge]]\nname = "town"\nx = {WEST + 175}\ny = {SOUTH + 105}\n[[levee]]\n{levee}\n'
        ),
        blamed,
    )
    return (
        out
        if isinstance(out, Refusal)
        else [round(float(table(out, "gauges.csv")[-1]["depth"]), 1)]
    )


def ensemble(members, section, *options):
    """Each member's mean inflow in m3/s, in the order of their names."""
    name = f"ensemble{next(_numbers)}"
    tif("flat.tif", np.zeros((4, 4)), cell=500)
    (WORK / f"{name}.csv").write_bytes(members.encode())
    (WORK / f"{name}.toml").write_text(
        f'terrain = "flat.tif"\nmanning = 0.04\nduration = 600\nstart = {START}\n{section}\n'
    )
    done = rig.run(
        rig.BUILD / "bin/polder-flood-ensemble",
        f"{name}.toml",
        f"{name}.csv",
        "--out",
        name,
        *options,
        "--",
        "--shape",
        "1",
        "--page",
        "off",
        "--dir",
        f"{name}-jobs",
    )
    if done.returncode == 0:
        return [
            float(table(folder, "balance.csv")[-1]["inflow"]) / 600
            for folder in sorted((WORK / name / "members").iterdir())
        ]
    if done.returncode < 0 or not (name in done.stderr or "--set" in done.stderr):
        rig.broken(
            f"an ensemble ended with {done.returncode} and named no file: {done.stderr[-400:]}"
        )
    return Refusal(done.stderr.strip().splitlines()[-1])


INFLOW = f"[[inflow]]\nbox = [{WEST}, {SOUTH}, {WEST + 2000}, {SOUTH + 2000}]\n"
