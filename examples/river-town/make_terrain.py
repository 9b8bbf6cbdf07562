#!/usr/bin/python3
"""Writes terrain.tif: a made-up valley with a winding river, and a town behind a breached dike.

With an argument N, each cell is the mean of N by N, and a forecast has N**3 times less to do.
"""

import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from osgeo import gdal, osr

ROWS, COLUMNS, CELL_METRES = 480, 800, 4.0
WEST, SOUTH = 500_000.0, 5_700_000.0

Field = NDArray[np.float64]


def noise(wavelength_metres: float, seed: int) -> Field:
    """Smooth random relief with a standard deviation of 1."""
    white = np.random.default_rng(seed).standard_normal((ROWS, COLUMNS))
    frequency = np.hypot(
        np.fft.fftfreq(ROWS, CELL_METRES)[:, None], np.fft.rfftfreq(COLUMNS, CELL_METRES)
    )
    smooth = np.fft.irfft2(np.fft.rfft2(white) * np.exp(-((frequency * wavelength_metres) ** 2)))
    return smooth / smooth.std()


def bump(distance: NDArray[np.number], width: float) -> Field:
    return np.exp(-((distance / width) ** 2))


def terrain() -> Field:
    x, y = np.meshgrid(
        (np.arange(COLUMNS) + 0.5) * CELL_METRES, (ROWS - 0.5 - np.arange(ROWS)) * CELL_METRES
    )
    north_of_river = y - (1050 + 170 * np.sin(x / 210) + 60 * np.sin(x / 97))
    hillside = np.clip((np.abs(y - 930) - 400 + 70 * noise(500, 1)) / 500, 0, None)
    ground = 8 - 0.0012 * x + 0.22 * noise(260, 2) + 0.04 * noise(50, 3)
    ground += hillside**1.5 * (40 + 7 * noise(330, 4) + 0.8 * noise(90, 5))
    ground -= 3.0 * bump(north_of_river, 32)
    ground -= 0.8 * bump(np.hypot((x - 1900) / 2.5, y - 680), 200)

    breach = bump(x - 1330, 22)
    ground += 2.6 * bump(north_of_river + 75, 11) * (1 - breach)

    town = (np.hypot((x - 1950) / 2.4, y - 690) < 190 + 25 * noise(200, 6)) & (
        north_of_river < -120
    )
    houses = (x % 48 < 32) & (y % 36 < 20) & (noise(30, 7) > -1.2)
    return ground + 6.0 * (town & houses)


def main() -> None:
    gdal.UseExceptions()
    path = Path(__file__).with_name("terrain.tif")
    raster = gdal.GetDriverByName("MEM").Create("", COLUMNS, ROWS, 1, gdal.GDT_Float32)
    raster.SetGeoTransform((WEST, CELL_METRES, 0, SOUTH + ROWS * CELL_METRES, 0, -CELL_METRES))
    utm_zone_31_north = osr.SpatialReference()
    utm_zone_31_north.ImportFromEPSG(32631)
    raster.SetSpatialRef(utm_zone_31_north)
    raster.GetRasterBand(1).WriteArray(terrain())
    cell = CELL_METRES * (int(sys.argv[1]) if sys.argv[1:] else 1)
    gdal.Translate(str(path), raster, xRes=cell, yRes=cell, resampleAlg="average")


if __name__ == "__main__":
    main()
