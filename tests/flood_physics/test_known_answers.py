"""Holds the flood model against closed forms, fine solutions and measurements.

docs/flood-checks.md says how to vary the seed and to refine the cells.
"""

import importlib

import pytest

from flood_physics import published
from flood_physics.cases import CASES
from flood_physics.lab import Lab, check

for topic in "dam_breaks", "steady_flow", "structures", "rain", "waves", "invariants":
    importlib.import_module(f"flood_physics.{topic}")


@pytest.mark.parametrize("name", CASES)
def test_seeded(tmp_path, pytestconfig, name, seed):
    check(CASES[name](Lab(tmp_path, f"{name} {seed}", pytestconfig.getoption("--flood-refine"))))


@pytest.mark.parametrize("name", published.CASES)
def test_published(tmp_path, cases, name):
    check(published.CASES[name](Lab(tmp_path), cases / name))
