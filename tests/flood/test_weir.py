"""An overtopped levee passes what a broad-crested weir does."""

import csv

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, write_raster
from local_cluster import program, run

CELL, ROWS, HEAD = 2, 4, 1


def levee(rise):
    """2 m high. Its river side climbs by `rise` in each cell."""
    bed = np.full((ROWS, 60), 10.0)
    bed[:, :11] = np.maximum(10, 12 - rise * np.arange(10, -1, -1))
    bed[:, 11:] -= 0.01 * CELL * np.arange(49)
    return bed


def share_of_the_formula(folder, bed, open_rows=ROWS):
    write_raster(folder / "bed.tif", bed, (WEST, CELL, 0, NORTH, 0, -CELL))
    behind = WEST + 11 * CELL
    (folder / "scenario.toml").write_text(
        f"""
        terrain = "bed.tif"
        manning = 0.03
        duration = 400
        gauge_every = 20
        [[level]]
        edge = "west"
        level = {12 + HEAD}
        [[line]]
        name = "levee"
        points = [[{behind}, {NORTH}], [{behind}, {NORTH - len(bed) * CELL}]]
        [[outflow]]
        edge = "east"
        """
    )
    run(program("polder-flood-serial"), folder / "scenario.toml", "--out", folder / "out")
    last = list(csv.DictReader((folder / "out/discharges.csv").read_text().splitlines()))[-1]
    return abs(float(last["discharge"])) / (1.705 * HEAD**1.5 * open_rows * CELL)


@pytest.mark.parametrize("rise", [2, 1, 0.3])
def test_a_crest_passes_critical_flow(tmp_path, rise):
    assert share_of_the_formula(tmp_path, levee(rise)) == pytest.approx(1, abs=0.05)


@pytest.mark.xfail(strict=True, reason="breach-passes-too-much")
def test_a_breach_down_to_the_ground_passes_critical_flow(tmp_path):
    bed = np.full((25, 60), 12.0)
    bed[:, 11:] -= 0.01 * CELL * np.arange(49)
    bed[:10, 10] = bed[15:, 10] = 15
    assert share_of_the_formula(tmp_path, bed, open_rows=5) < 1.2
