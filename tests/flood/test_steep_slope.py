"""A steady flow down a long, even slope stands at its normal depth, and never above it."""

import numpy as np
import pytest

from flood_scenarios import CELL, NORTH, WEST, read_raster, write_raster
from local_cluster import program, run

COLUMNS, MANNING, FLOW = 100, 0.03, 0.5

CAPPED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="supercritical-flow-breaks-into-false-surges"
)


@pytest.mark.parametrize(
    "froude", [1.4, pytest.param(2, marks=CAPPED), pytest.param(3, marks=CAPPED)]
)
def test_fast_flow_has_its_normal_depth(tmp_path, froude):
    depth = (FLOW / froude / 9.81**0.5) ** (2 / 3)
    slope = (FLOW * MANNING / depth ** (5 / 3)) ** 2
    write_raster(tmp_path / "bed.tif", np.tile(200 - slope * CELL * np.arange(COLUMNS), (4, 1)))
    discharge = 4 * CELL * FLOW
    (tmp_path / "river.csv").write_text(f"time,discharge\n0,0\n600,{discharge}\n2000,{discharge}\n")
    (tmp_path / "scenario.toml").write_text(
        f"""
        terrain = "bed.tif"
        manning = {MANNING}
        duration = 2000
        [[inflow]]
        box = [{WEST}, {NORTH - 4 * CELL}, {WEST + CELL}, {NORTH}]
        discharge = "river.csv"
        [[outflow]]
        edge = "east"
        """
    )
    run(program("polder-flood-serial"), tmp_path / "scenario.toml", "--out", tmp_path / "out")
    for name in ["final_depth", "greatest_depth"]:
        depths = read_raster(tmp_path / "out" / f"{name}.tif")[:, 5:-5]
        assert depths / depth == pytest.approx(1, abs=0.02), name
