"""A scenario of 96 cells in a folder, and ways to run it with other inputs."""

import numpy as np
from osgeo import gdal

from flood_scenarios import CELL, NODATA, NORTH, WEST, write_raster
from local_cluster import program, run

# Eight rows of twelve cells with no symmetry, and one wall.
GROUND = np.random.default_rng(1).integers(0, 64, (8, 12)) / 64
GROUND[2, 9] = NODATA
SOUTH = NORTH - 8 * CELL

SETTINGS = {"terrain": '"dem.tif"', "manning": 0.04, "duration": 60, "gauge_every": 20}
INFLOW = f"[[inflow]]\nx = {WEST + 25}\ny = {NORTH - 15}\nradius = 12\ndischarge = 50\n"


def gauge(name='"a"', x=WEST + 31, y=NORTH - 19):
    return f"[[gauge]]\nname = {name}\nx = {x}\ny = {y}\n"


def ascii_grid(values=GROUND, x=f"xllcorner {WEST}", y=f"yllcorner {SOUTH}"):
    header = f"ncols 12\nnrows 8\n{x}\n{y}\ncellsize {CELL}\nNODATA_value {NODATA}\n"
    return header + "".join(" ".join(map(str, row)) + "\n" for row in values)


class Folder:
    def __init__(self, path):
        self.path = path
        self.out = path / "out"
        self.program = "polder-flood-serial"
        write_raster(path / "dem.tif", GROUND)

    def run(self, sections=INFLOW, **changes):
        settings = {**SETTINGS, **changes}
        lines = [f"{key} = {value}\n" for key, value in settings.items() if value is not None]
        (self.path / "scenario.toml").write_text("".join(lines) + sections)
        return run(program(self.program), self.path / "scenario.toml", "--out", self.out)

    def outcome(self, sections=INFLOW + gauge(), **changes):
        """The final state, the gauge's readings and the position of the results."""
        digest = self.run(sections, **changes).digest
        position = gdal.Open(str(self.out / "final_depth.tif")).GetGeoTransform()
        return digest, (self.out / "gauges.csv").read_text(), position

    def refusal(self, sections=INFLOW, **changes):
        result = self.run(sections, **changes)
        assert result.status in (1, 2) and "digest" not in result.stdout
        assert len(result.stderr.splitlines()) == 1, result.stderr
        return result.stderr
