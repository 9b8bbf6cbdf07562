"""Rasters that GDAL resamples or warps give every shape the same forecast."""

import random

import numpy as np
import pytest
from osgeo import gdal

from flood_physics.conftest import pytest_generate_tests  # noqa: F401
from flood_scenarios import NODATA, NORTH, UTM, WEST, read_raster, write_raster
from local_cluster import program, run

KERNELS = ["nearest", "bilinear", "cubic", "cubicspline", "lanczos", "average", "mode"]
ROWS, COLUMNS = 150, 4500  # GDAL's rounding shows in wide grids
BOUNDS = WEST, NORTH - 2 * ROWS, WEST + 2 * COLUMNS, NORTH


def resampled(path, source, kernel):
    gdal.BuildVRT(path, [source], xRes=2, yRes=2, outputBounds=BOUNDS, resampleAlg=kernel)


def translated(path, source, kernel):
    west, south, east, north = BOUNDS
    corners = [west, north, east, south]
    gdal.Translate(path, source, width=COLUMNS, height=ROWS, projWin=corners, resampleAlg=kernel)


def warped(path, source, kernel):
    kernel = kernel.replace("nearest", "near")
    moved = "+proj=tmerc +lon_0=3.001 +k=0.9996 +x_0=499930 +datum=WGS84"
    options = {"xRes": 2, "yRes": 2, "outputBounds": BOUNDS, "resampleAlg": kernel}
    gdal.Warp(path, source, srcSRS=moved, dstSRS=f"EPSG:{UTM}", format="VRT", **options)


def nested(path, source, kernel):
    resampled(f"{path}.inner", source, kernel)
    gdal.BuildVRT(path, [f"{path}.inner"])


def from_overviews(path, source, kernel):
    gdal.Translate(f"{path}.tif", source, xRes=0.75, yRes=0.75, resampleAlg="bilinear")
    gdal.Open(f"{path}.tif", gdal.GA_Update).BuildOverviews("average", [2])
    resampled(path, f"{path}.tif", kernel)


@pytest.mark.parametrize("make", [resampled, translated, warped, nested, from_overviews])
def test_every_shape_reads_the_same_cells(tmp_path, start_job, make, seed):
    draw = random.Random(f"{seed} {make.__name__}")
    row, column = np.mgrid[-60 : 2 * ROWS // 3 + 60, -60 : 2 * COLUMNS // 3 + 60] + 0.5
    waves = np.sin(column / 7) * np.cos(row / 5)
    rasters = {
        "terrain": np.where((row % 40 < 2) & (column % 50 < 2), NODATA, 18 + 0.4 * waves),
        "manning": 0.04 + 0.01 * waves,
        "initial_depth": 1 + 0.3 * waves,
        "infiltration": 50 + 20 * waves,
        "mask": 1.0 * (waves > 0.9),
    }
    text = "duration = 0.5\n"
    for key, values in rasters.items():
        source = str(tmp_path / f"{key}.tif")
        write_raster(source, values, (WEST - 180, 3, 0, NORTH + 180, 0, -3))
        is_blended = key not in ("terrain", "mask")
        make(str(tmp_path / f"{key}.vrt"), source, draw.choice(KERNELS[: 7 if is_blended else 1]))
        text += f'{key} = "{key}.vrt"\n'
    text = text.replace(
        'mask = "mask.vrt"', 'level = [{mask = {file = "mask.vrt", value = 1}, level = 19}]'
    )
    (tmp_path / "s.toml").write_text(text)

    def command(out):
        return program("polder-flood"), tmp_path / "s.toml", "--out", tmp_path / out

    digest = run(*command("alone")).digest
    for shape in "--shape 2x1 --protect off", "--shape 3 --local 3":
        assert start_job(shape, *command("out")).finish().digest == digest
    # GDAL's own reading of it all may differ by its choice between two neighbours.
    ground = gdal.Open(f'ZARR:"{tmp_path}/alone/state.zarr":/ground').ReadAsArray()
    whole = read_raster(tmp_path / "terrain.vrt")
    both = (abs(ground) < 99) & (whole != NODATA)
    assert both.mean() > 0.99 and abs(ground - whole)[both].max() < 0.15
