"""Writes scenarios for polder-flood and reads its results."""

import csv
from pathlib import Path

import numpy as np
from osgeo import gdal, osr

gdal.UseExceptions()

WEST, NORTH, CELL = 500_000.0, 5_700_080.0, 10.0
NORTH_UP = (WEST, CELL, 0, NORTH, 0, -CELL)
UTM = 32631
NODATA = -9999


def write_raster(path, values, transform=NORTH_UP, epsg=UTM, nodata=NODATA, driver="GTiff"):
    rows, columns = values.shape
    raster = gdal.GetDriverByName("MEM").Create("", columns, rows, 1, gdal.GDT_Float64)
    if transform:
        raster.SetGeoTransform(transform)
    if epsg:
        crs = osr.SpatialReference()
        crs.ImportFromEPSG(epsg)
        raster.SetSpatialRef(crs)
    if nodata is not None:
        raster.GetRasterBand(1).SetNoDataValue(nodata)
    raster.GetRasterBand(1).WriteArray(values)
    gdal.GetDriverByName(driver).CreateCopy(str(path), raster)


def read_raster(path: Path):
    return gdal.Open(str(path)).ReadAsArray()


def read_table(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def gauge_series(out: Path, name: str, column: str):
    """The times and values of one gauge."""
    rows = [row for row in read_table(out / "gauges.csv") if row["gauge"] == name]
    return np.array([[float(row["time"]), float(row[column])] for row in rows]).T


def final_balance(out: Path) -> dict[str, float]:
    """The last row of balance.csv, once the water in it and in final_depth.tif is accounted for."""
    rows = read_table(out / "balance.csv")
    first, last = (
        {key: float(row[key]) for key in row if key != "date"} for row in (rows[0], rows[-1])
    )
    depth = gdal.Open(str(out / "final_depth.tif"))
    stored = np.maximum(depth.ReadAsArray(), 0).sum(dtype=float) * depth.GetGeoTransform()[1] ** 2
    supplied = first["stored"] + last["inflow"] + last["rain"]
    allowed = 1e-4 * (supplied + abs(last["level"]))
    lost = last["outflow"] + last.get("infiltration", 0)
    assert abs(supplied + last["level"] - lost - stored) <= allowed
    assert abs(last["stored"] - stored) <= allowed and abs(last["error"]) <= allowed
    return last
