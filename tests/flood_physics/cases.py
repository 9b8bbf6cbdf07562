"""The list of cases with a known answer, and what they share.

A case takes a Lab, and yields Figures. It draws its angles, sizes, slopes and roughness from the
Lab, and must pass whatever it draws.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np

from flood_physics.lab import Figure, Grid, Lab, Series

Case = Callable[..., Iterator[Figure]]

CASES: dict[str, Case] = {}
SMOOTH = 1e-6  # Manning's n for no friction


def case(name: str, **parameters: Any) -> Callable[[Case], Case]:
    def register(function: Case) -> Case:
        CASES[name] = partial(function, **parameters)
        return function

    return register


def both(name: str, other: str = "oblique", **parameters: Any) -> Callable[[Case], Case]:
    """One case along the grid, and one that is oblique or radial."""

    def register(function: Case) -> Case:
        case(name, **{other: False}, **parameters)(function)
        return case(f"{name}-{other}", **{other: True}, **parameters)(function)

    return register


def misfit(depth: np.ndarray, exact: np.ndarray, scale: np.ndarray) -> float:
    """In percent."""
    return 100 * abs(depth - exact).sum() / abs(scale).sum()


def worst(values: np.ndarray, exact: float) -> float:
    return values.flat[int(np.nanargmax(abs(values - exact)))]


def hills(lab: Lab, grid: Grid, height: float) -> np.ndarray:
    """Twelve waves of 6 to 40 m, in random directions."""
    waves = [(lab.pick(0, np.pi), lab.pick(6, 40), lab.pick(0, 7)) for _ in range(12)]
    return height / 2.5 * sum(np.sin(2 * np.pi * grid.axes(a)[0] / w + p) for a, w, p in waves)


def hump(s: np.ndarray, middle: float, half: float) -> np.ndarray:
    return np.cos(np.pi / 2 * np.clip((s - middle) / half, -1, 1)) ** 2


def ramp(value: float, seconds: float) -> Series:
    return Series([0, seconds, 1e6], [0, value, value])


def late(series: Series) -> np.ndarray:
    """The values of the last quarter."""
    return series.values[series.times >= 0.75 * series.times[-1]]
