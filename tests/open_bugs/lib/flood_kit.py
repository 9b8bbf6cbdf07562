"""What the scripts about polder-flood share: small inputs, runs in one process, and readers of the results."""
import csv
import re
import time

import numpy as np
from osgeo import gdal

import rig

gdal.UseExceptions()
WORK = rig.WORK


def grid(name, values, cell):
    """Writes a GeoTIFF whose south-west corner is at (0, 0). NaN is NODATA."""
    values = np.asarray(values, "f8")
    rows, columns = values.shape
    file = gdal.GetDriverByName("GTiff").Create(
        str(WORK / name), columns, rows, 1, gdal.GDT_Float64
    )
    file.SetGeoTransform((0, cell, 0, rows * cell, 0, -cell))
    file.GetRasterBand(1).SetNoDataValue(-9999)
    file.GetRasterBand(1).WriteArray(np.where(np.isnan(values), -9999, values))
    file.FlushCache()


def put(name, text):
    """Replaces a file by rename, as a careful feed would."""
    draft = WORK / f".{name}.draft"
    draft.write_text(text)
    draft.rename(WORK / name)


def series(name, rows):
    put(name, "".join(f"{time:.12g},{value:.12g}\n" for time, value in rows))


class Result:
    def __init__(self, folder, status=None, out="", err=""):
        self.folder, self.status, self.out, self.err = WORK / folder, status, out, err
        self.digest = (re.findall(r"digest (\w+)", out) or [None])[-1]

    def table(self, name):
        try:
            with open(self.folder / name) as file:
                return list(csv.DictReader(file))
        except FileNotFoundError:
            return []

    def gauge(self, name, column="depth"):
        return np.array(
            [
                [float(r["time"]), float(r[column])]
                for r in self.table("gauges.csv")
                if r["gauge"] == name
            ]
        )

    def line(self, name):
        return np.array(
            [
                [float(r["time"]), float(r["discharge"])]
                for r in self.table("discharges.csv")
                if r["line"] == name
            ]
        )

    def balance(self, row=-1):
        return {
            key: float(value)
            for key, value in self.table("balance.csv")[row].items()
            if key != "date"
        }

    def raster(self, name):
        values = gdal.Open(str(self.folder / f"{name}.tif")).ReadAsArray().astype("f8")
        return np.where(values == -9999, np.nan, values)

    def reached(self):
        rows = self.table("balance.csv")
        return float(rows[-1]["time"]) if rows else -1


def forecast(name, scenario, *more, must=True):
    """Runs a scenario in one process. With `must`, a run that does not finish is a failed set-up."""
    if scenario is not None:
        (WORK / f"{name}.toml").write_text(scenario)
    done = rig.run(rig.FLOOD, f"{name}.toml", "--out", name, *more)
    if must and done.returncode:
        rig.broken(f"{name} ended with {done.returncode}: {done.stderr[-400:]}")
    return Result(name, done.returncode, done.stdout, done.stderr)


def start(name, flags="--shape 2", *more):
    """Runs NAME.toml as a job in the background, with its results in NAME."""
    return rig.Job(f"{name}-job", flags, [rig.FLOOD, f"{name}.toml", "--out", name, *more])


def finish(name, job, limit=300):
    return Result(name, job.wait(limit), job.out, job.err)


def wait_for(what, job, test, limit=120):
    deadline = time.monotonic() + limit
    while not test():
        if not job.running() or time.monotonic() > deadline:
            rig.broken(f"never saw {what}: {job.err[-400:]}")
        time.sleep(0.02)


def rain_grids(name, periods, rates, side, separator="."):
    """Writes a Zarr store of even rain, in mm/h, over a square from (0, 0). A period is (from, until) in seconds."""
    import zarr

    store = zarr.open_group(
        zarr.DirectoryStore(str(WORK / name), dimension_separator=separator), mode="w"
    )

    def array(key, values, dimensions, chunks=None, **attributes):
        made = store.array(
            key,
            np.asarray(values, "f8"),
            chunks=chunks or np.shape(values),
            fill_value=None,
            dimension_separator=separator,
        )
        made.attrs.update(_ARRAY_DIMENSIONS=dimensions, **attributes)

    centres = (np.arange(4) + 0.5) * side / 4
    array("x", centres, ["x"], units="m", standard_name="projection_x_coordinate")
    array("y", centres[::-1], ["y"], units="m", standard_name="projection_y_coordinate")
    array(
        "time",
        [begin for begin, _ in periods],
        ["time"],
        units="seconds since 2024-01-01 00:00:00",
        bounds="spans",
    )
    array("spans", periods, ["time", "ends"])
    array(
        "rain",
        np.multiply.outer(rates, np.ones((4, 4))),
        ["time", "y", "x"],
        (1, 4, 4),
        units="mm/h",
    )


def basin(side=192, cell=10):
    """A closed, bumpy terrain, whose balance tells how much rain has fallen. Returns its area."""
    row, column = np.mgrid[:side, :side]
    grid("bed.tif", 10 + 0.2 * np.sin(row / 9) * np.cos(column / 7), cell)
    return (side * cell) ** 2
