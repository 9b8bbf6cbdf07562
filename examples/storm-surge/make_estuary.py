#!/usr/bin/python3
"""Writes a made-up estuary, with a town in a polder behind a levee.

terrain.tif has the ground, water.tif the depths at mean sea level, and levee.csv the levee's line.
With an argument N, each cell is the mean of N by N, the town has no houses, and a forecast has N**3
times less to do.
"""

import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from osgeo import gdal
from scipy.ndimage import gaussian_filter

ROWS, COLUMNS, CELL_METRES = 280, 560, 25.0
WEST, SOUTH = 540_000.0, 5_700_000.0

Field = NDArray[np.float64]


def noise(width_metres: float, seed: int) -> Field:
    """Smooth random relief with a standard deviation of 1."""
    white = np.random.default_rng(seed).standard_normal((ROWS, COLUMNS))
    smooth: Field = gaussian_filter(white, width_metres / CELL_METRES, mode="wrap")
    return smooth / smooth.std()


def ramp(values: Field) -> Field:
    return np.clip(values, 0, 1)


def river_course(x: Field) -> Field:
    return 4900 + 520 * ramp((x - 3000) / 4000) * np.sin(x / 800) + 160 * np.sin(x / 1900)


def half_width(x: Field) -> Field:
    return 70 + 900 * np.exp((3000 - x) / 2000)


def shore(y: Field) -> Field:
    return 3100 + 260 * np.sin(y / 1100)


def levee_along_river(x: Field) -> Field:
    return river_course(x) - half_width(x) - 300


def terrain(house_metres: float) -> Field:
    x, y = np.meshgrid(
        (np.arange(COLUMNS) + 0.5) * CELL_METRES, (ROWS - 0.5 - np.arange(ROWS)) * CELL_METRES
    )
    inland = x - shore(y)
    in_polder = ramp((levee_along_river(x) - y) / 100) * ramp((inland - 600) / 250)
    from_town = np.hypot((x - 7300) / 1.8, y - 2700)
    ground = 1.4 + 0.00014 * inland + 0.2 * noise(220, 1) + 0.05 * noise(50, 2)
    ground -= in_polder * (1.3 + 0.9 * np.exp(-((from_town / 1100) ** 2)))

    valley_side = np.abs(y - 2800 - 0.15 * x) - 3000 + 0.13 * x + 170 * noise(330, 3)
    hillside = np.clip(valley_side / 1400, 0, None) * ramp(inland / 900)
    ground += hillside**1.3 * (30 + 5 * noise(220, 4) + 0.7 * noise(70, 5))

    is_town = (from_town < 480 + 70 * noise(130, 6)) & (from_town > 110)
    ground += house_metres * (is_town & (x % 125 < 75) & (y % 100 < 50) & (noise(30, 7) > -1.1))

    sea = ramp((300 - inland + 60 * noise(250, 8)) / 1500)
    channel = ramp(1.5 - 1.3 * np.abs(y - river_course(x)) / half_width(x))
    return ground + np.maximum(sea, channel) * (0.3 * noise(300, 9) - 4 - ground)


def levee() -> str:
    """Along the shore and up the river, from the hills to the terrain's edge."""
    y = np.arange(-100.0, 3700, 100)
    x = np.arange(3700.0, 14_200, 100)
    points = [*zip(shore(y) + 550, y), *zip(x, levee_along_river(x))]
    line = ", ".join(f"{WEST + east:.0f} {SOUTH + north:.0f}" for east, north in points)
    return f'WKT,crest\n"LINESTRING ({line})",6.5\n'


def main() -> None:
    gdal.UseExceptions()
    folder = Path(__file__).parent
    merged = int(sys.argv[1]) if sys.argv[1:] else 1
    rows, columns, cell = ROWS // merged, COLUMNS // merged, CELL_METRES * merged
    ground = terrain(6 if merged == 1 else 0)[: rows * merged, : columns * merged]
    ground = ground.reshape(rows, merged, columns, merged).mean(axis=(1, 3))
    y, x = (np.indices(ground.shape) + 0.5) * cell
    y = ROWS * CELL_METRES - y
    is_outside = (y > levee_along_river(x)) | (x < shore(y) + 450)
    for name, values in ("terrain", ground), ("water", is_outside * np.maximum(-ground, 0)):
        driver = gdal.GetDriverByName("GTiff")
        raster = driver.Create(str(folder / f"{name}.tif"), columns, rows, 1, gdal.GDT_Float32)
        raster.SetGeoTransform((WEST, cell, 0, SOUTH + ROWS * CELL_METRES, 0, -cell))
        raster.SetProjection("EPSG:32631")
        raster.GetRasterBand(1).WriteArray(values)
    (folder / "levee.csv").write_text(levee())


if __name__ == "__main__":
    main()
