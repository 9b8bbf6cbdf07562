"""Writes a scenario, runs the model on it, and reads the results."""

import json
import random
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xarray

from flood_scenarios import NODATA, read_raster, read_table, write_raster
from local_cluster import Result, program, run


class Figure(NamedTuple):
    label: str
    value: float
    truth: float
    low: float
    high: float

    def __str__(self) -> str:
        limits = f"{self.low:.4g} to {self.high:.4g}"
        return f"{self.label}: {self.value:.4g} (truth {self.truth:.4g}, limits {limits})"


def near(label: str, value: float, truth: float, share: float) -> Figure:
    return Figure(label, value, truth, truth * (1 - share), truth * (1 + share))


def small(label: str, value: float, limit: float) -> Figure:
    return Figure(label, value, 0, 0, limit)


def check(figures: Iterable[Figure]) -> None:
    """Prints the figures, and fails unless there are some and all are within their limits."""
    found = list(figures)
    print(*found, sep="\n")
    misses = [str(one) for one in found if not one.low <= one.value <= one.high]
    assert found and not misses, "; ".join(misses)


class Series(NamedTuple):
    times: Any
    values: Any


class Grids(NamedTuple):
    """One for each time, on the terrain's cells."""

    times: Any
    values: Any
    unit: str


class Grid:
    """Its south-west corner is at (0, 0). `x` and `y` hold the cells' centres, north first."""

    def __init__(self, columns: int, rows: int, cell: float):
        self.cell, self.width, self.height = cell, columns * cell, rows * cell
        x, y = np.meshgrid(np.arange(columns) + 0.5, np.arange(rows)[::-1] + 0.5)
        self.x, self.y = x * cell, y * cell

    def axes(
        self, angle: float, origin: tuple[float, ...] | None = None
    ) -> tuple[np.ndarray, np.ndarray]:
        """Distances along and across a direction, from `origin` or the middle."""
        x0, y0 = origin or (self.width / 2, self.height / 2)
        x, y = self.x - x0, self.y - y0
        return x * np.cos(angle) + y * np.sin(angle), y * np.cos(angle) - x * np.sin(angle)

    def edge(self, name: str) -> list[float]:
        """The box of the cells along the west or south edge."""
        return [0, 0, self.cell, self.height] if name == "west" else [0, 0, self.width, self.cell]


class Results:
    def __init__(self, folder: Path, outcome: Result):
        assert outcome.status == 0, outcome.stderr
        self.folder, self.outcome = folder, outcome

    def raster(self, name: str) -> np.ndarray:
        """NODATA reads as 0."""
        cells = read_raster(self.folder / f"{name}.tif").astype(float)
        return np.where(cells == NODATA, 0, cells)

    def series(self, table: str, column: str, **where: str) -> Series:
        rows = read_table(self.folder / f"{table}.csv")
        rows = [row for row in rows if where.items() <= row.items()]
        return Series(
            *(np.array([float(row[key] or "nan") for row in rows]) for key in ("time", column))
        )

    def gauge(self, name: str, column: str = "level") -> Series:
        return self.series("gauges", column, gauge=name)

    def line(self, name: str) -> Series:
        return self.series("discharges", "discharge", line=name)

    def structure(self, name: str, column: str = "discharge") -> Series:
        return self.series("structures", column, structure=name)

    @property
    def steps(self) -> int:
        return int(re.findall(r"steps (\d+)", self.outcome.stdout)[-1])

    @property
    def depth(self) -> np.ndarray:
        return self.raster("final_depth")

    @property
    def peak(self) -> np.ndarray:
        return self.raster("greatest_depth")

    @property
    def speed(self) -> np.ndarray:
        return self.raster("greatest_speed")


def conserved(out: Results) -> Figure:
    error, stored, inflow = (
        np.abs(out.series("balance", column).values).max()
        for column in ("error", "stored", "inflow")
    )
    return small("water made or lost", error / max(stored, inflow), 1e-7)


class Lab:
    """Gives a case its random numbers, its grids, and a folder for each run."""

    def __init__(self, folder: Path, seed: str = "", refine: int = 1):
        self.folder, self.refine = folder, refine
        self.pick, self.runs = random.Random(seed).uniform, 0

    def angle(self, oblique: bool = True, low: float = 15, high: float = 45) -> float:
        return np.radians(self.pick(low, high)) * oblique

    def grid(self, columns: float, rows: float, cell: float) -> Grid:
        return Grid(round(columns) * self.refine, round(rows) * self.refine, cell / self.refine)

    def write(self, grid: Grid, **scenario: Any) -> Path:
        """An array becomes a raster with NaN for NODATA, and a Series becomes a file of rows."""
        folder = self.new_folder()

        def text(value: Any) -> str:
            path = folder / str(len(list(folder.iterdir())))
            if isinstance(value, np.ndarray):
                cells = np.nan_to_num(value.astype(np.float32), nan=NODATA)
                place = (0, grid.cell, 0, grid.height, 0, -grid.cell)
                write_raster(path.with_suffix(".tif"), cells, place, epsg=None)
                return f'"{path.name}.tif"'
            if isinstance(value, Series):
                np.savetxt(path.with_suffix(".csv"), np.transpose(value), "%.9g", ",")
                return f'"{path.name}.csv"'
            if isinstance(value, Grids):
                axes = {
                    "time": ("time", value.times, {"units": "s"}),
                    "y": grid.y[:, 0],
                    "x": grid.x[0],
                }
                cube = {"air": (tuple(axes), value.values, {"units": value.unit})}
                xarray.Dataset(cube, axes).to_netcdf(path.with_suffix(".nc"), engine="scipy")
                return f'"{path.name}.nc"'
            if isinstance(value, dict):
                return "{" + ", ".join(pairs(value)) + "}"
            if isinstance(value, list):
                return "[" + ", ".join(map(text, value)) + "]"
            return json.dumps(value)

        def pairs(table: dict[str, Any]) -> list[str]:
            return [f"{key} = {text(value)}" for key, value in table.items()]

        (folder / "scenario.toml").write_text("\n".join(pairs(scenario)) + "\n")
        return folder / "scenario.toml"

    def run(self, grid: Grid, **scenario: Any) -> Results:
        file = self.write(grid, **scenario)
        return self.run_file(file, file.parent)

    def run_file(self, scenario: Path, folder: Path | None = None) -> Results:
        out = (folder or self.new_folder()) / "out"
        return Results(out, run(program("polder-flood"), scenario, "--out", out))

    def refusal(self, grid: Grid, **scenario: Any) -> str:
        file = self.write(grid, **scenario)
        outcome = run(program("polder-flood"), file, "--out", file.parent / "out")
        assert outcome.status == 1, outcome.stdout
        return outcome.stderr

    def new_folder(self) -> Path:
        self.runs += 1
        folder = self.folder / str(self.runs)
        folder.mkdir(parents=True)
        return folder
