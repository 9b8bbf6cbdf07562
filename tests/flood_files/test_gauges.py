"""A gauge reads its own side of a levee, and its warning outlasts a hot start."""

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, read_raster, read_table, write_raster
from small_flood import Folder, gauge

SEA = '[[level]]\nedge = "west"\nlevel = {}\n'


@pytest.fixture
def folder(tmp_path):
    folder = Folder(tmp_path)
    write_raster(tmp_path / "dem.tif", np.ones((8, 12)))
    return folder


def levee(x):
    return f"[[levee]]\npoints = {[[WEST + x, NORTH + 5], [WEST + x, NORTH - 85]]}\ncrest = 9\n"


@pytest.mark.parametrize("levee_at, x, is_wet", [(57, 59, False), (53, 51, True), (57, 56, True)])
def test_a_gauge_reads_its_own_side_of_a_levee(folder, levee_at, x, is_wet):
    folder.outcome(SEA.format(2) + levee(levee_at) + gauge(x=WEST + x) + "warning_level = 1.5")
    assert bool(read_table(folder.out / "warnings.csv")) == is_wet


@pytest.mark.parametrize(
    "place",
    [
        f"x = {WEST + 59}\ny = {NORTH - 35}",
        f"box = {[WEST + 58, NORTH - 36, WEST + 59, NORTH - 34]}",
    ],
)
def test_an_inflow_keeps_its_side_of_a_levee(folder, place):
    folder.outcome(levee(57) + f"[[inflow]]\n{place}\ndischarge = 10")
    depth = np.maximum(read_raster(folder.out / "final_depth.tif"), 0)
    assert depth[:, :6].max() == 0 and 100 * depth.sum() == pytest.approx(600, rel=1e-3)


def test_warnings_go_on_through_hot_starts_that_keep_their_peaks(folder):
    (folder.path / "tide.csv").write_text("0,2\n300,4\n600,2\n")

    def warnings(name, duration, state=None, levels=(2.8, 3.5)):
        folder.out = folder.path / name
        gauges = [
            gauge(f'"g{level}"', x=WEST + 10 * level) + f"warning_level = {level}\n"
            for level in levels
        ]
        start = {"initial_state": state} if state else {"initial_level": 2}
        sections = SEA.format('"tide.csv"') + "".join(gauges)
        folder.outcome(sections, duration=duration, time_step=0.25, **start)
        return read_table(folder.out / "warnings.csv")

    whole = warnings("whole", 600)
    assert len(whole) == 2
    warnings("rising", 200)
    warnings("falling", 440, '"rising/state.zarr"')
    assert warnings("last", 600, '"falling/state.zarr"') == whole
    assert warnings("fewer", 600, '"falling/state.zarr"', levels=[3.5]) == whole[1:]
    [fresh] = warnings("fresh", 600, '{ file = "falling/state.zarr", keep_peaks = false }')
    assert float(fresh["time"]) == 440
