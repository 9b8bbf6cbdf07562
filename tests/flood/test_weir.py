"""An overtopped levee passes what a broad-crested weir does."""

import csv

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, write_raster
from local_cluster import program, run

CELL, ROWS, HEAD = 2, 4, 1


def share_of_the_formula(folder, rise):
    """Of a levee 2 m high, whose river side climbs by `rise` in each cell."""
    bed = np.full((ROWS, 60), 10.0)
    bed[:, :11] = np.maximum(10, 12 - rise * np.arange(10, -1, -1))
    bed[:, 11:] -= 0.01 * CELL * np.arange(49)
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
        points = [[{behind}, {NORTH}], [{behind}, {NORTH - ROWS * CELL}]]
        [[outflow]]
        edge = "east"
        """
    )
    run(program("polder-flood-serial"), folder / "scenario.toml", "--out", folder / "out")
    last = list(csv.DictReader((folder / "out/discharges.csv").read_text().splitlines()))[-1]
    return abs(float(last["discharge"])) / (1.705 * HEAD**1.5 * ROWS * CELL)


@pytest.mark.parametrize("rise", [2, 1, 0.3])
def test_a_crest_passes_critical_flow(tmp_path, rise):
    assert share_of_the_formula(tmp_path, rise) == pytest.approx(1, abs=0.05)
