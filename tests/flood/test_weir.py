"""An overtopped or breached levee passes what a broad-crested weir does."""

import csv
import random

import numpy as np
import pytest
from osgeo import gdal

from flood_scenarios import NORTH, WEST, write_raster
from local_cluster import program, run

CELL, ROWS, HEAD = 2, 4, 1
JET = 0.84  # of critical flow, through a gap with square sides, by a second-order solver


def levee(rise):
    """2 m high. Its river side climbs by `rise` in each cell."""
    bed = np.full((ROWS, 60), 10.0)
    bed[:, :11] = np.maximum(10, 12 - rise * np.arange(10, -1, -1))
    bed[:, 11:] -= 0.01 * CELL * np.arange(49)
    return bed


def share_of_the_formula(folder, bed, open_rows=ROWS, east='[[outflow]]\nedge = "east"', line=11):
    write_raster(folder / "bed.tif", bed, (WEST, CELL, 0, NORTH, 0, -CELL))
    behind = WEST + line * CELL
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
        {east}
        """
    )
    run(program("polder-flood"), folder / "scenario.toml", "--out", folder / "out")
    last = list(csv.DictReader((folder / "out/discharges.csv").read_text().splitlines()))[-1]
    return abs(float(last["discharge"])) / (1.705 * HEAD**1.5 * open_rows * CELL)


@pytest.mark.parametrize("rise", [2, 1, 0.3])
def test_a_crest_passes_critical_flow(tmp_path, rise):
    assert share_of_the_formula(tmp_path, levee(rise)) == pytest.approx(1, abs=0.05)


def breach(cells, sill=0):
    """In a levee of 3 m, which is five times as long."""
    bed = np.full((5 * cells + 4, 60), 12.0 - sill)
    bed[:, 11:] -= 0.01 * CELL * np.arange(49)
    bed[:, 10] = 15
    bed[2 * cells + 2 : 3 * cells + 2, 10] = 12
    return bed


@pytest.mark.parametrize("cells", [20, 34])
def test_a_breach_passes_the_flow_of_its_contracted_jet(tmp_path, cells):
    share = share_of_the_formula(tmp_path, breach(cells), open_rows=cells)
    assert share == pytest.approx(JET, abs=0.06)


@pytest.mark.parametrize("cells, sill", [(5, 0), (1, 0), (5, 0.1), (5, 0.3)])
def test_a_breach_too_narrow_to_show_its_jet_passes_at_most_critical_flow(tmp_path, cells, sill):
    assert 0.8 < share_of_the_formula(tmp_path, breach(cells, sill), open_rows=cells) < 1


def test_a_breach_with_a_pier_passes_the_flow_of_its_jets(tmp_path):
    bed = breach(20)
    bed[50:54, 10] = 15
    assert share_of_the_formula(tmp_path, bed, open_rows=16) == pytest.approx(JET, abs=0.12)


def test_a_breach_in_a_thin_levee_off_the_grid_passes_the_flow_of_its_jet(tmp_path):
    row, column = np.mgrid[-42:42, -9:51] + 0.51
    beyond = column + np.tan(np.radians(5)) * row
    levee = (abs(beyond) < 0.7) & (abs(row) > 6)
    bed = 12 + 3 * levee - 0.02 * CELL * np.maximum(beyond - 1, 0)
    assert share_of_the_formula(tmp_path, bed, open_rows=12, line=16) == pytest.approx(
        JET, abs=0.12
    )


def test_a_drowned_weir_loses_head(tmp_path):
    """The level recovers behind the crest. A second-order solver gives 0.86 to 0.94."""
    bed = np.full((ROWS, 14), 10.0)
    bed[:, 10] = 12
    behind = f'[[level]]\nedge = "east"\nlevel = {12 + 0.9 * HEAD}'
    assert 0.86 < share_of_the_formula(tmp_path, bed, east=behind) < 0.94


def test_a_mirrored_town_has_the_mirrored_peaks(tmp_path):
    chance, bed, pond = random.Random(1), np.full((120, 120), 20.0), np.zeros((120, 120))
    for _ in range(70):
        y, x = chance.randrange(120), chance.randrange(120)
        bed[y : y + chance.randint(3, 15), x : x + chance.randint(3, 15)] = 24
    pond[:60, :40] = np.maximum(21.5 - bed[:60, :40], 0)
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        'terrain = "bed.tif"\ninitial_depth = "pond.tif"\nmanning = 0.03\nduration = 150'
    )

    def peaks(mirror, out):
        for name, cells in (("bed.tif", bed), ("pond.tif", pond)):
            write_raster(tmp_path / name, mirror(cells), (WEST, CELL, 0, NORTH, 0, -CELL))
        run(program("polder-flood"), scenario, "--out", out)
        return mirror(gdal.Open(str(out / "greatest_depth.tif")).ReadAsArray())

    assert abs(peaks(np.asarray, tmp_path / "a") - peaks(np.fliplr, tmp_path / "b")).max() < 0.05
