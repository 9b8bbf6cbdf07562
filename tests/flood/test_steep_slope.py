"""A steady flow down a long, even slope stands at its normal depth, and never above it."""

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, read_raster, write_raster
from local_cluster import program, run


def run_down(folder, cell, slope, manning, flow, first_flow):
    """The final and greatest depths away from both ends. Flows are in m2/s."""
    bed = np.tile(200 - slope * cell * np.arange(150), (2, 1))
    write_raster(folder / "bed.tif", bed, (WEST, cell, 0, NORTH, 0, -cell))
    (folder / "river.csv").write_text(
        f"time,discharge\n0,{2 * cell * first_flow}\n"
        f"600,{2 * cell * flow}\n2000,{2 * cell * flow}\n"
    )
    (folder / "scenario.toml").write_text(
        f"""
        terrain = "bed.tif"
        manning = {manning}
        duration = 2000
        [[inflow]]
        box = [{WEST}, {NORTH - 2 * cell}, {WEST + cell}, {NORTH}]
        discharge = "river.csv"
        [[outflow]]
        edge = "east"
        """
    )
    run(program("polder-flood-serial"), folder / "scenario.toml", "--out", folder / "out")
    return [
        read_raster(folder / "out" / f"{name}_depth.tif")[:, 5:-5] for name in ["final", "greatest"]
    ]


@pytest.mark.parametrize("froude", [1.4, 2, 3])
def test_fast_flow_has_its_normal_depth(tmp_path, froude):
    manning, flow = 0.03, 0.5
    normal = (flow / froude / 9.81**0.5) ** (2 / 3)
    slope = (flow * manning / normal ** (5 / 3)) ** 2
    for depths in run_down(tmp_path, 10, slope, manning, flow, first_flow=0):
        assert depths / normal == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("first_flow", [0, 2])
def test_a_front_does_not_overshoot(tmp_path, first_flow):
    final, greatest = run_down(tmp_path, 1, 0.03, 0.02, 2, first_flow)
    assert (greatest / final).max() < 1.1


def run_over(folder, bed, settings, result):
    write_raster(folder / "bed.tif", bed, (WEST, 2, 0, NORTH, 0, -2))
    (folder / "scenario.toml").write_text(f'terrain = "bed.tif"\n{settings}')
    run(program("polder-flood"), folder / "scenario.toml", "--out", folder / "out")
    return read_raster(folder / "out" / f"{result}.tif")


def test_a_fast_flow_among_buildings_settles(tmp_path):
    y, x = np.mgrid[:40, :60] * 2
    buildings = 5 * ((x // 10 % 5 == 1) & (y // 10 % 3 == 1))
    bumps = 0.4 * (np.sin(x / 5 + np.cos(y / 4)) + np.sin(y / 6 + x / 9))
    bed = 100 + bumps - 0.08 * x + 0.05 * abs(y - 40) + buildings
    flow = f"""
        [[outflow]]
        edge = "east"
        [[inflow]]
        box = [{WEST}, {NORTH - 80}, {WEST + 2}, {NORTH}]
        discharge = 40
        """
    depths = [
        run_over(tmp_path, bed, f"manning = 0.02\nduration = {end}{flow}", "final_depth")
        for end in (600, 601, 603, 607)
    ]
    assert np.ptp(depths, axis=0).max() < 0.01


def test_a_dam_break_is_no_faster_than_with_no_friction(tmp_path):
    slope, height, seconds = 0.05, 10, 10
    beyond = np.tile(2.0 * np.arange(400) - 200, (2, 1))
    lake = np.where(beyond < 0, height + slope * beyond, 0)
    write_raster(tmp_path / "lake.tif", lake, (WEST, 2, 0, NORTH, 0, -2))
    settings = f'manning = 0.02\nduration = {seconds}\ninitial_depth = "lake.tif"\n'
    depths = run_over(tmp_path, 100 - slope * beyond, settings, "final_depth")
    ritter = 2 * (9.81 * height) ** 0.5 * seconds + 9.81 * slope * seconds**2 / 2
    assert beyond[depths > 0.01].max() < ritter
