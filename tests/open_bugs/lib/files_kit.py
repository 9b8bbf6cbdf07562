"""What the scripts about polder-flood's input files share: writers of small files, readers of what a run made of them, and the verdict.

A reader returns numbers, or a Refusal. `judge` takes cases of (name, a call of a reader, the right numbers).
"""
import csv
import itertools

import numpy as np
from osgeo import gdal, osr
from scipy.io import netcdf_file

import rig

gdal.UseExceptions()
WORK = rig.WORK
WEST, SOUTH = 400000, 300000
START = "2024-07-01T12:00:00Z"
_runs = itertools.count()


class Refusal(str):
    """The message of a run that ended with an error status."""


def crs_of(text):
    crs = osr.SpatialReference()
    crs.SetFromUserInput(text)
    crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return crs


def tif(name, values, crs="EPSG:27700", west=WEST, south=SOUTH, cell=10, nodata=None, unit=None):
    values = np.asarray(values, "f4")
    rows, columns = values.shape
    file = gdal.GetDriverByName("GTiff").Create(
        str(WORK / name), columns, rows, 1, gdal.GDT_Float32, ["COMPRESS=DEFLATE", "TILED=YES"]
    )
    file.SetGeoTransform((west, cell, 0, south + rows * cell, 0, -cell))
    if crs:
        file.SetSpatialRef(crs_of(crs))
    band = file.GetRasterBand(1)
    if nodata is not None:
        band.SetNoDataValue(nodata)
    if unit:
        band.SetUnitType(unit)
    band.WriteArray(values)
    file.FlushCache()
    return str(WORK / name)


def netcdf(name, **variables):
    """Each variable is (its dimensions in one text, its values, its attributes)."""
    with netcdf_file(WORK / name, "w") as file:
        for key, (dimensions, values, attributes) in variables.items():
            values = np.asarray(values)
            for dimension, size in zip(dimensions.split(), values.shape):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, size)
            variable = file.createVariable(key, values.dtype, dimensions.split())
            variable.data[...] = values
            for attribute, value in attributes.items():
                setattr(
                    variable, attribute, np.float64(value) if type(value) in (int, float) else value
                )


def forecast(scenario, blamed):
    """The folder of the results, or a Refusal, which must name the file `blamed` or the scenario."""
    name = f"run{next(_runs)}"
    (WORK / f"{name}.toml").write_text(scenario)
    done = rig.run(rig.FLOOD, f"{name}.toml", "--out", name)
    if done.returncode == 0:
        return WORK / name
    if done.returncode < 0 or not (blamed in done.stderr or f"{name}.toml" in done.stderr):
        rig.broken(f"a run ended with {done.returncode} and named no file: {done.stderr[-400:]}")
    return Refusal(done.stderr.strip().splitlines()[-1].split("superstep: ")[-1])


def table(folder, name):
    with open(folder / name, newline="") as file:
        return list(csv.DictReader(file))


def raster(folder, name):
    file = gdal.Open(str(folder / f"{name}.tif"))
    values = file.ReadAsArray().astype("f8")
    return np.where(values == -9999, np.nan, values)


def series(text, stated="", top="", key="discharge", at=(0, 1800, 3600)):
    """The values of a series at the times `at`, in a run of an hour from START."""
    (WORK / "series.txt").write_bytes(text.encode())
    tif("flat.tif", np.zeros((4, 4)), cell=500)
    section = {
        "discharge": f"[[inflow]]\nbox = [{WEST}, {SOUTH}, {WEST + 2000}, {SOUTH + 2000}]",
        "level": '[[level]]\nedge = "west"',
        "rate": "[[rain]]",
    }[key]
    out = forecast(
        (
            'terrain = "flat.tif"\nmanning = 0.04\nduration = 3600\nstart ='
            f" {START}\n{top}\n{section}\n{key} = {{ file ="
            f' "series.txt"{stated and ", "}{stated} }}\n'
        ),
        "series.txt",
    )
    if isinstance(out, Refusal):
        return out
    times, values = np.array(
        [
            [float(row["time"]), float(row["value"])]
            for row in table(out, "forcing_used.csv")
            if row["name"] == "series.txt"
        ]
    ).T
    return (
        values[np.searchsorted(times, at, "right") - 1]
        if key == "rate"
        else np.interp(at, times, values)
    )


def rain(values, hours=(0, 1, 2, 3), stated="", time={}, kind="f4", more={}, **attributes):
    """The mm that fall in each of three hours from START, from a file whose grids each hold one of `values`."""
    centres = 1000.0 * np.arange(4) - 500
    grids = (np.array(values)[:, None, None] * np.ones((4, 4))).astype(kind)
    hours = hours if isinstance(hours, np.ndarray) else np.array(hours, "f8")
    netcdf(
        "rain.nc",
        time=("time", hours, {"units": "hours since 2024-07-01 12:00:00"} | time),
        x=("x", WEST + centres, {"units": "m"}),
        y=("y", SOUTH + centres, {"units": "m"}),
        rain=("time y x", grids, {"units": "mm/h"} | attributes),
        **more,
    )
    tif("flat.tif", np.zeros((4, 4)), cell=500)
    out = forecast(
        (
            'terrain = "flat.tif"\nmanning = 0.04\nduration = 10800\ngauge_every = 3600\nstart ='
            f' {START}\n[[rain]]\nrate = {{ file = "rain.nc", variable ='
            f' "rain"{stated and ", "}{stated} }}\n'
        ),
        "rain.nc",
    )
    return (
        out
        if isinstance(out, Refusal)
        else np.diff([float(row["rain"]) / 4e3 for row in table(out, "balance.csv")])
    )


def ground(name, row=0):
    """The heights of a terrain's row, with NaN for walls, as they show under a lake."""
    out = forecast(
        f'terrain = "{name}"\nmanning = 0.04\nduration = 0.01\ninitial_level = 200\n', name
    )
    return out if isinstance(out, Refusal) else 200 - raster(out, "final_depth")[row]


def _fault(name, read, right, may_refuse):
    """`right` is None where only a refusal is right."""
    got = read()
    if isinstance(got, Refusal):
        return None if may_refuse or right is None else f"{name}: refused ({got[:110]})"
    if (
        right is not None
        and np.shape(got) == np.shape(right)
        and np.allclose(got, right, 2e-3, 2e-3, equal_nan=True)
    ):
        return None

    def show(numbers):
        return " ".join(f"{round(number, 3):.6g}" for number in np.ravel(numbers))

    return f"{name}: got {show(got)}, expected {'a refusal' if right is None else show(right)}"


def judge(plain, triggers, may_refuse=True):
    """The plain cases must always come out right, so that refusing everything is no fix."""
    faults = [fault for case in plain if (fault := _fault(*case, False))]
    if faults:
        rig.broken("; ".join(faults))
    if rig.CONTROL:
        rig.right(f"{len(plain)} of {len(plain)} plain cases")
    faults = [fault for case in triggers if (fault := _fault(*case, may_refuse))]
    if faults:
        rig.bug(f"{len(faults)} of {len(triggers)} cases. " + "; ".join(faults))
    rig.right(
        f"{len(triggers)} of {len(triggers)} cases were read rightly"
        + (" or refused" if may_refuse else "")
    )
