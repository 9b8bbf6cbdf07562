"""A level that is given at several points is linear between them, along the coast."""

import numpy as np
import pytest

from flood_scenarios import CELL, NORTH, WEST, final_balance, read_raster, write_raster
from small_flood import Folder


@pytest.fixture
def folder(tmp_path):
    folder = Folder(tmp_path)
    write_raster(tmp_path / "dem.tif", np.zeros((8, 12)))
    return folder


def point(column, row, level):
    x, y = WEST + CELL * (column + 0.5), NORTH - CELL * (row + 0.5)
    return f"[[level.point]]\nx = {x}\ny = {y}\nlevel = {level}\n"


def held_levels(folder, sections):
    folder.outcome(sections)
    final_balance(folder.out)
    return read_raster(folder.out / "final_depth.tif")


def test_points_off_an_edge_may_come_in_any_order_and_share_a_file(folder):
    (folder.path / "tides.txt").write_text("0 1 1 1\n120 1.2 1.6 1.4\n")
    tides = [f'{{ file = "tides.txt", column = {column} }}' for column in (2, 3, 4)]
    points = point(-30, 4, tides[1]) + point(2, 1, tides[0]) + point(-1, 6, tides[2])
    depth = held_levels(folder, '[[level]]\nedge = "west"\n' + points)
    expected = np.interp(range(8), [1, 4, 6], [1.1, 1.3, 1.2])
    np.testing.assert_allclose(depth[:, 0], expected, atol=1e-5)


def test_a_mask_follows_the_coast_round_a_corner_and_the_last_level_holds(folder):
    mask = np.zeros((8, 12))
    mask[0, :] = mask[:, 11] = 1
    write_raster(folder.path / "sea.tif", mask)
    coast = point(1, 0, 1) + point(11, 0, 1.1) + point(11, 10, 1.3)
    sections = f'[[level]]\nedge = "north"\nlevel = 5\n[[level]]\nmask = "sea.tif"\n{coast}'
    south = '[[level]]\nedge = "south"\n' + point(0, 7, 1) + point(11, 7, 1.11)
    depth = held_levels(folder, sections + south)
    np.testing.assert_allclose(depth[0], np.interp(range(12), [1, 11], [1, 1.1]), atol=1e-5)
    np.testing.assert_allclose(depth[:7, 11], 1.1 + 0.02 * np.arange(7), atol=1e-5)
    np.testing.assert_allclose(depth[7], 1 + 0.01 * np.arange(12), atol=1e-5)


@pytest.mark.parametrize(
    "sections, cause",
    [
        ('edge = "west"\nlevel = 1\n' + point(0, 0, 1), "either level or point"),
        ('edge = "west"\n' + point(0, 3, 1) + point(-9, 3, 2), "one place along the edge"),
        ('mask = "all.tif"\n' + point(0, 0, 1) + point(9, 0, 1) + point(4, 1, 1), "at point 2"),
        ('edge = "west"\npoint = [{ x = 3.0, y = 51.4, level = 1 }]', "km from the terrain"),
        ('edge = "west"\n[[level.point]]\nlevel = 1', '[[level.point]] needs the key "x"'),
    ],
)
def test_mistakes_are_named(folder, sections, cause):
    write_raster(folder.path / "all.tif", np.ones((8, 12)))
    assert cause in folder.refusal("[[level]]\n" + sections)
