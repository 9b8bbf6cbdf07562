"""The same labelled data give the same forecast as netCDF and as Zarr."""

import random

import numpy as np
import pytest
import xarray

from flood_physics.conftest import pytest_generate_tests  # noqa: F401
from flood_scenarios import NORTH, WEST
from small_flood import GROUND, Folder

DATES = {"units": "minutes since 2024-01-31 18:00"}
# The name of a dimension, that of its variable, and that one's attributes.
TIMES = [
    ("time", "time", DATES),
    ("reftime", "reftime", DATES | {"standard_name": "time"}),
    ("run", "run", DATES | {"standard_name": "time", "axis": "T"}),
    ("record", "when", DATES),
    ("record", "elapsed", {"units": "minutes"}),
]
AXES = [
    lambda axis: (axis, axis, {}),
    lambda axis: (f"i{axis}", f"i{axis}", {"axis": axis.upper()}),
    lambda axis: (f"i{axis}", f"i{axis}", {"standard_name": f"projection_{axis}_coordinate"}),
    lambda axis: (f"i{axis}", axis, {"units": "m"}),
    lambda axis: (axis, f"centre_{axis}", {"units": "m"}),
]
FORCINGS = {
    "[[pressure]]\npressure = {}": (1000, "hPa"),
    "[[wind]]\nnorth = 0\neast = {}": (10, "m/s"),
    "[[rain]]\nrate = {}": (100, "mm/h"),
}
SETTINGS = {"start": "2024-01-31T18:00:00Z", "initial_level": 2, "duration": 120}


def labelled(values, unit, axes, coordinates):
    labels = {name: (along, at, said) for (along, name, said), at in zip(axes, coordinates)}
    return xarray.Dataset({"field": ([axis[0] for axis in axes], values, {"units": unit})}, labels)


def outcomes(folder, data, run):
    data.to_netcdf(folder.path / "v.nc")
    data.to_zarr(folder.path / "v.zarr", mode="w")
    data.to_zarr(folder.path / "loose.zarr", mode="w", consolidated=False)
    return [run(f'"{name}"') for name in ("v.nc", "v.zarr", "loose.zarr")]


@pytest.mark.parametrize("section", FORCINGS, ids=["pressure", "wind", "rain"])
def test_weather_is_read_alike_whatever_marks_its_axes(tmp_path, section, seed):
    folder, draw, (usual, unit) = Folder(tmp_path), random.Random(seed), FORCINGS[section]
    values = usual + np.random.default_rng(1).random((3, 4, 5)) * 5
    places = [0, 1, 2], NORTH + 20 - 40 * np.arange(4), WEST - 20 + 40 * np.arange(5)

    def run(file):
        return folder.run(section.format(file), **SETTINGS).digest

    digests = []
    for number, (time, axis) in enumerate(zip(TIMES, [AXES[0], *draw.sample(AXES[1:], 4)])):
        data = labelled(values, unit, [time, axis("y"), axis("x")], places)
        order = draw.sample(data.field.dims, 3) if number else data.field.dims
        digests += outcomes(folder, data.transpose(*order), run)
    assert len(set(digests)) == 1, digests


@pytest.mark.parametrize("axis", AXES)
def test_a_terrain_is_read_alike_whatever_marks_its_axes(tmp_path, axis):
    folder = Folder(tmp_path)
    places = NORTH - 5 - 10 * np.arange(8), WEST + 5 + 10 * np.arange(12)
    data = labelled(np.where(GROUND < 0, np.nan, GROUND), "m", [axis("y"), axis("x")], places)
    found = outcomes(folder, data, lambda file: folder.outcome(terrain=file))
    assert found == 3 * [folder.outcome()]


@pytest.mark.parametrize("said", [{"axis": "Z"}, {"axis": "Z", "positive": "up"}])
def test_a_wind_aloft_is_refused_alike(tmp_path, said):
    folder, section = Folder(tmp_path), "[[wind]]\nnorth = 0\neast = {}"
    axes = [TIMES[0], ("k", "k", said | {"units": "m"}), AXES[0]("y"), AXES[0]("x")]
    places = [0, 2], [100], [NORTH, NORTH - 80], [WEST, WEST + 120]
    data = labelled(np.ones((2, 1, 2, 2)), "m/s", axes, places)
    for words in outcomes(folder, data, lambda f: folder.refusal(section.format(f), **SETTINGS)):
        assert "not at 10 m" in words
