#!/usr/bin/python3
"""Makes the workload `coast` from a seed: a flood scenario of any size, in ordinary files.

The land repeats after 8,192 cells, so at most 64 tiles are computed and all others are links to
those. Each machine can therefore make the whole scenario for itself, whichever cells it gets.
Only sums, products and quotients go into a raster, so all machines get the same bytes.
"""

import argparse
import math
import os
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

import numpy as np
from numpy.typing import NDArray
from osgeo import gdal, osr
from scipy.io import netcdf_file

Cells = NDArray[np.int64]
Values = NDArray[np.float32]

CELL_METRES = 25
TILE_CELLS = 1024
LONGEST_PERIOD_CELLS = 8 * TILE_CELLS
CELLS_BETWEEN_RIVERS = 400
COAST_SHARE = 0.3  # of the way from the middle of a sea to the middle of the land
NODATA = -9999
EPSG = 32631
GAUGES = 100
MOST_INFLOWS = 64
RAIN_PERIODS = 6
RADAR_PIXEL_CELLS = 40
MOST_RADAR_PIXELS = 512  # along a side


def ramp(values: Values) -> Values:
    return np.clip(values, 0, 1)


@dataclass(frozen=True)
class Noise:
    """Smooth values from 0 to 1, which repeat after `period` cells."""

    seed: str
    period: int

    def __call__(self, name: str, wavelength: float, rows: Cells, columns: Cells) -> Values:
        nodes = max(2, round(self.period / wavelength))

        def locate(cells: Cells) -> tuple[Cells, Cells, Values]:
            node, rest = np.divmod(cells * nodes, self.period)
            share = (rest / self.period).astype(np.float32)
            around = np.arange(node[0], node[-1] + 2) % nodes
            return around, node - node[0], share * share * (3 - 2 * share)

        node_rows, above, down = locate(rows)
        node_columns, before, along = locate(columns)
        bits = (node_rows[:, None] * nodes + node_columns).astype(np.uint64)
        bits += np.uint64(random.Random(self.seed + name).getrandbits(64))
        for _ in range(3):
            bits = (bits ^ bits >> np.uint64(29)) * np.uint64(0x9E3779B97F4A7C15)
        lattice = (bits >> np.uint64(48)).astype(np.float32) / 65535
        lines = lattice[:, before] + np.diff(lattice)[:, before] * along
        values: Values = lines[above] + np.diff(lines, axis=0)[above] * down[:, None]
        return values


class Land:
    """Hills between two seas. Rivers run west and east from a ridge in the middle."""

    def __init__(self, cells: int, seed: int, deepest: float) -> None:
        self.cells = cells
        self.deepest = deepest
        self.period = min(cells, LONGEST_PERIOD_CELLS)
        self.noise = Noise(str(seed), self.period)
        self.river_gap = self.period / max(2, self.period // CELLS_BETWEEN_RIVERS)
        self.west = 500_000 - cells // 2 * CELL_METRES
        self.north = 4_000_000 + cells // 2 * CELL_METRES

    def position(self, row: int, column: int) -> str:
        x, y = self.west + (column + 0.5) * CELL_METRES, self.north - (row + 0.5) * CELL_METRES
        return f"x = {x}\ny = {y}"

    def meander(self, columns: Cells) -> Values:
        """How far south of its straight course a river runs, in gaps between rivers."""
        return 0.4 * self.noise("meander", self.river_gap, np.arange(1), columns) - 0.2

    def river_row(self, river: int, column: int) -> int:
        return round((river + 0.5 + self.meander(np.array([column])).item()) * self.river_gap)

    def heights(self, rows: Cells, columns: Cells) -> Values:
        def noise(name: str, wavelength: float) -> Values:
            return self.noise(name, wavelength, rows, columns)

        across = (1 - abs(2 * (columns % self.period) / self.period - 1)).astype(np.float32)
        inland = across - COAST_SHARE + 0.16 * (noise("bays", self.period / 9) - 0.5)
        offshore = ramp(-inland / (0.75 * COAST_SHARE))
        canyon = ramp(4 * offshore - 3) * ramp(3 * noise("canyons", self.period / 7) - 1.2)
        shelf = min(self.deepest, 25)
        depth = shelf * offshore + (self.deepest - shelf) * canyon * canyon

        course = (rows % self.period / self.river_gap).astype(np.float32)
        gaps = course[:, None] - self.meander(columns)
        from_river = abs(gaps - np.floor(gaps) - 0.5)
        hills = sum(noise(f"hills {size}", size) * (size / 3) for size in (300, 110, 40, 14))
        upland = ramp(inland)
        height = 0.01 * self.period * upland - depth + 0.3 * noise("bumps", 4)
        height += hills * ramp(4 * upland) * ramp(4 * from_river - 0.2)
        height -= 3 * ramp(1.5 - from_river * self.river_gap / 3) * ramp(1 - 8 * offshore)

        is_unsurveyed = inland + 0.3 * noise("survey", self.period / 14) > 0.8
        is_built = (rows[:, None] % 8 < 2) & (columns % 8 < 3) & (noise("towns", 90) > 0.85)
        is_wall = is_unsurveyed | is_built & (height > 2) & (from_river > 0.05)
        height = np.rint(100 * np.maximum(height, -self.deepest)) / 100
        return np.where(is_wall, np.float32(NODATA), height)

    def is_ground(self, row: int, column: int) -> bool:
        return bool(self.heights(np.array([row]), np.array([column])) != NODATA)


def tile_name(top: int, left: int) -> str:
    return f"tiles/{top // TILE_CELLS}-{left // TILE_CELLS}.tif"


def corners(cells: int) -> list[tuple[int, int]]:
    starts = range(0, cells, TILE_CELLS)
    return [(top, left) for top in starts for left in starts]


def write_tile(folder: Path, land: Land, top: int, left: int) -> None:
    rows, columns = (np.arange(at, min(at + TILE_CELLS, land.period)) for at in (top, left))
    options = ["TILED=YES", "COMPRESS=DEFLATE", "PREDICTOR=3", "ZLEVEL=1"]
    tile = gdal.GetDriverByName("GTiff").Create(
        str(folder / tile_name(top, left)), len(columns), len(rows), 1, gdal.GDT_Float32, options
    )
    west, north = land.west + left * CELL_METRES, land.north - top * CELL_METRES
    tile.SetGeoTransform([west, CELL_METRES, 0, north, 0, -CELL_METRES])
    crs = osr.SpatialReference()
    crs.ImportFromEPSG(EPSG)
    tile.SetSpatialRef(crs)
    tile.GetRasterBand(1).SetNoDataValue(NODATA)
    tile.GetRasterBand(1).WriteArray(land.heights(rows, columns))


def mosaic_lines(land: Land) -> Iterator[str]:
    """As gdalbuildvrt would write them."""
    yield f'<VRTDataset rasterXSize="{land.cells}" rasterYSize="{land.cells}">'
    yield f"<SRS>EPSG:{EPSG}</SRS>"
    yield f"<GeoTransform>{land.west},{CELL_METRES},0,{land.north},0,{-CELL_METRES}</GeoTransform>"
    yield f'<VRTRasterBand dataType="Float32" band="1"><NoDataValue>{NODATA}</NoDataValue>'
    for top, left in corners(land.cells):
        rows, columns = (min(TILE_CELLS, land.cells - at) for at in (top, left))
        high, wide = (min(TILE_CELLS, land.period - at % land.period) for at in (top, left))
        size = f'xSize="{columns}" ySize="{rows}"'
        yield "<ComplexSource>"
        yield f'<SourceFilename relativeToVRT="1">{tile_name(top, left)}</SourceFilename>'
        yield "<SourceBand>1</SourceBand>"
        yield f'<SourceProperties RasterXSize="{wide}" RasterYSize="{high}" DataType="Float32"'
        yield ' BlockXSize="256" BlockYSize="256"/>'
        yield f'<SrcRect xOff="0" yOff="0" {size}/><DstRect xOff="{left}" yOff="{top}" {size}/>'
        yield f"<NODATA>{NODATA}</NODATA></ComplexSource>"
    yield "</VRTRasterBand></VRTDataset>"


def write_lines(path: Path, lines: Iterator[str]) -> None:
    path.write_text("".join(line + "\n" for line in lines))


def write_terrain(folder: Path, land: Land) -> None:
    (folder / "tiles").mkdir(parents=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(lambda corner: write_tile(folder, land, *corner), corners(land.period)))
    for top, left in corners(land.cells):
        if max(top, left) >= land.period:
            first = tile_name(top % land.period, left % land.period)
            os.link(folder / first, folder / tile_name(top, left))
    write_lines(folder / "terrain.vrt", mosaic_lines(land))


def write_rain(path: Path, land: Land, seed: int, duration: float, is_fine: bool) -> None:
    """Showers that drift east. A fine grid has the same rain, with a pixel for each cell."""
    radar_cells = max(min(RADAR_PIXEL_CELLS, land.cells // 8), -(-land.cells // MOST_RADAR_PIXELS))
    radar = np.arange(0, land.cells, radar_cells)
    pixel_cells = 1 if is_fine else radar_cells
    pixels = np.arange(0, land.cells, pixel_cells)
    centres = (pixels + pixel_cells / 2) * CELL_METRES
    period_seconds = math.ceil(duration / RAIN_PERIODS)
    axes = {
        "time": (np.arange(RAIN_PERIODS) * period_seconds, "seconds since 2030-01-01"),
        "y": (land.north - centres, "m"),
        "x": (land.west + centres, "m"),
    }
    noise = Noise(str(seed), 2 * land.cells)
    with netcdf_file(path, "w", version=2) as file:
        for name, (values, unit) in axes.items():
            file.createDimension(name, None if name == "time" else len(values))
            axis = file.createVariable(name, "d", [name])
            axis[:], axis.units = values, unit
        rain = file.createVariable("rain", "h", list(axes))
        rain.units, rain.scale_factor = "mm/h", 1 / 32
        for period in range(RAIN_PERIODS):
            drifted = radar + (RAIN_PERIODS - period) * radar_cells
            rate = 80 * ramp(3 * noise("fronts", land.period / 4, radar, drifted) - 1.7)
            rate *= noise("showers", 3 * radar_cells, radar, drifted)
            under = pixels // radar_cells
            rain[period] = np.rint(32 * rate).astype(np.int16)[under][:, under]


def write_series(folder: Path, duration: float) -> None:
    def write(name: str, label: str, mean: float, swing: float, hours: float) -> None:
        times = range(0, math.ceil(duration) + 60, 60)
        rows = (f"{t},{mean + swing * math.sin(math.tau * t / 3600 / hours):.3f}" for t in times)
        write_lines(folder / name, iter([f"time,{label}", *rows]))

    write("west.csv", "level", 0, 2.5, 12.42)
    write("east.csv", "level", 0, -1.5, 12.42)
    write("river.csv", "discharge", 400, 300, 20)


def scenario_lines(land: Land, seed: int, duration: float, frames: int) -> Iterator[str]:
    yield 'terrain = "terrain.vrt"\nmanning = 0.035\ninitial_level = 0'
    yield f"start = 2030-01-01T00:00:00Z\nduration = {duration}\ngauge_every = {duration / 30}"
    if frames:
        yield f"frame_every = {duration / frames}"
    yield '[[rain]]\nrate = "rain.nc"'
    for edge in "west", "east":
        yield f'[[level]]\nedge = "{edge}"\nlevel = "{edge}.csv"'

    draw = random.Random(seed)
    rivers = int(land.cells / land.river_gap)

    def on_a_river(least_across: float, most_across: float) -> str:
        while True:
            across = draw.choice([-1, 1]) * draw.uniform(least_across, most_across)
            column = draw.randrange(0, land.cells + land.period, land.period)
            column += round(across * land.period / 2)
            row = land.river_row(draw.randrange(rivers), column)
            if 0 <= column < land.cells and land.is_ground(row, column):
                return land.position(row, column)

    for _ in range(min(2 * rivers, MOST_INFLOWS)):
        yield f'[[inflow]]\n{on_a_river(0.45, 0.75)}\nradius = 100\ndischarge = "river.csv"'
    for number in range(GAUGES):
        yield f'[[gauge]]\nname = "g{number}"\n{on_a_river(0.1, 0.75)}'


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="a new one, which gets scenario.toml")
    parser.add_argument("--cells", type=int, default=6400, help="along a side")
    parser.add_argument("--seed", type=int, default=1, help="which land and rain")
    parser.add_argument("--duration", type=float, default=600, help="in seconds")
    parser.add_argument("--frames", type=int, default=3, help="after the first, or 0 for none")
    parser.add_argument("--deepest", type=float, default=500, help="of the sea, in metres")
    parser.add_argument("--fine-rain", action="store_true", help="on the terrain's own grid")
    options = parser.parse_args()
    if options.cells < 64:
        parser.error("--cells must be at least 64")
    if (options.folder / "tiles").exists():
        parser.error(f"{options.folder} already holds a terrain")
    gdal.UseExceptions()
    land = Land(options.cells, options.seed, options.deepest)
    write_terrain(options.folder, land)
    write_rain(options.folder / "rain.nc", land, options.seed, options.duration, options.fine_rain)
    write_series(options.folder, options.duration)
    lines = scenario_lines(land, options.seed, options.duration, options.frames)
    write_lines(options.folder / "scenario.toml", lines)


if __name__ == "__main__":
    main()
