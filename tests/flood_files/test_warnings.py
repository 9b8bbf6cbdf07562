"""Speed, hazard, discharge across a line and infiltration, against known answers."""

import numpy as np
import pytest
import xarray
from osgeo import gdal

from flood_scenarios import CELL, NODATA, NORTH, WEST
from flood_scenarios import final_balance, read_raster, read_table, write_raster
from small_flood import GROUND, INFLOW, Folder

SLOPE, MANNING, FLOW = 0.002, 0.04, 0.5  # the last in m2/s
DEPTH = (MANNING * FLOW / SLOPE**0.5) ** 0.6


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def at(column, row):
    return [WEST + CELL * column, NORTH - CELL * row]


def line(name, *points):
    return f'[[line]]\nname = "{name}"\npoints = {[at(*point) for point in points]}\n'


def run_river(folder, turns, sections="", **settings):
    """Manning's flow in 4 cells by 40, which rises so slowly that it never overshoots.

    It runs east, or after each turn north, west and south.
    """
    ground = np.rot90(np.tile(-SLOPE * CELL * np.arange(40), (4, 1)), turns)
    write_raster(folder.path / "dem.tif", ground)
    rows, columns = np.nonzero(ground == 0)
    source = at(columns.min(), rows.min()) + at(columns.max() + 1, rows.max() + 1)
    (folder.path / "q.csv").write_text(f"0,0\n6000,{FLOW * 4 * CELL}\n9000,{FLOW * 4 * CELL}\n")
    edge = ["east", "north", "west", "south"][turns]
    sections += f'[[inflow]]\nbox = {source}\ndischarge = "q.csv"\n[[outflow]]\nedge = "{edge}"\n'
    folder.outcome(sections, duration=9000, gauge_every=3000, **settings)


@pytest.mark.parametrize("turns", range(4))
@pytest.mark.parametrize("hazard, expected", [("DV", FLOW), ("UK", FLOW + DEPTH / 2 + 1)])
def test_a_steady_river_has_mannings_speed_in_every_cell(folder, turns, hazard, expected):
    run_river(folder, turns, hazard=f'"{hazard}"')
    speed = read_raster(folder.out / "greatest_speed.tif")
    hazards = read_raster(folder.out / "greatest_hazard.tif")
    for raster, truth in (speed, FLOW / DEPTH), (hazards, expected):
        below_inflow = np.rot90(raster, -turns)[:, 1:]  # whose water arrives at rest
        np.testing.assert_allclose(below_inflow, truth, rtol=0.02)  # the outflow holds back 1%
    assert (xarray.open_zarr(folder.out / "results.zarr").greatest_speed == speed).all()


def test_a_still_lake_has_no_speed_and_only_the_hazard_of_its_depth(folder):
    folder.outcome("", initial_level=0.75, hazard='"UK"')
    depth = 0.75 - GROUND
    rating = np.select([depth < 0.01, depth <= 0.25], [0, depth / 2 + 0.5], depth / 2 + 1)
    for name, values in ("speed", np.zeros_like(rating)), ("hazard", rating):
        expected = np.where(GROUND == NODATA, NODATA, values)
        np.testing.assert_allclose(read_raster(folder.out / f"greatest_{name}.tif"), expected)


def final_discharges(folder):
    rows = read_table(folder.out / "discharges.csv")
    return {row["line"]: float(row["discharge"]) for row in rows if row["time"] == "9000"}


def test_any_line_from_the_left_bank_to_the_right_has_the_whole_discharge(folder):
    lines: dict[str, tuple[list[tuple[float, float]], float]] = {
        "square": ([(20, 0), (20, 4)], 1),
        "askew": ([(3.2, 0.1), (31, 4)], 1),
        "bent": ([(30, 0), (5, 3), (9, 1), (12, 4)], 1),
        "backwards": ([(20, 4), (27, 0)], -1),
        "part": ([(20, 0), (22, 1)], 0.25),
        "along": ([(5, 2), (30, 2)], 0),
    }
    run_river(folder, 0, "".join(line(name, *points) for name, (points, _) in lines.items()))
    expected = {name: share * FLOW * 4 * CELL for name, (_, share) in lines.items()}
    assert final_discharges(folder) == pytest.approx(expected, rel=1e-3)
    run_river(folder, 1, line("north", (0, 10), (4, 30)) + line("south", (4, 20), (0, 20)))
    assert final_discharges(folder) == pytest.approx({"north": 20, "south": -20}, rel=1e-3)


def test_a_line_that_runs_along_an_open_edge_has_the_whole_discharge(folder):
    run_river(folder, 0, line("a", (39.2, 0), (39.8, 4)) + line("b", (40, 4), (40, 1), (35, 0)))
    assert final_discharges(folder) == pytest.approx({"a": 20, "b": -20}, rel=1e-3)
    run_river(folder, 1, line("c", (0, 3), (1, 0), (4, 0)))
    assert final_discharges(folder) == pytest.approx({"c": 20}, rel=1e-3)


def test_a_forecast_leaves_no_earlier_warnings_behind(folder):
    folder.outcome(INFLOW + line("a", (4, 0), (4, 8)), hazard='"DV"')
    folder.outcome()
    assert not [*folder.out.rglob("*speed*"), *folder.out.rglob("*hazard*")]
    assert not (folder.out / "discharges.csv").exists()


@pytest.mark.parametrize("time_step", [None, 0.05])
def test_a_pond_sinks_at_the_rate_of_infiltration_until_it_is_dry(folder, time_step):
    write_raster(folder.path / "dem.tif", np.zeros((8, 12)))
    settings = {"duration": 7200, "gauge_every": 1800, "time_step": time_step}
    folder.outcome("", initial_level=0.0075, infiltration=5, **settings)
    soaked = [float(row["infiltration"]) for row in read_table(folder.out / "balance.csv")]
    assert soaked == pytest.approx(np.array([0, 2.5, 5, 7.5, 7.5]) * 9.6, rel=2e-4)
    assert read_raster(folder.out / "final_depth.tif").max() < 1e-6
    assert final_balance(folder.out)["error"] == 0


def test_each_cell_keeps_the_rain_that_its_own_ground_does_not_take(folder):
    rates = np.random.default_rng(3).uniform(0, 30, (8, 12))
    rates[0, 0] = NODATA
    write_raster(folder.path / "mm.tif", rates)
    for name in "cm.tif", "band.tif":
        write_raster(folder.path / name, np.where(rates < 0, NODATA, rates / 10))
    band = gdal.Open(str(folder.path / "band.tif"), gdal.GA_Update)
    band.GetRasterBand(1).SetUnitType("cm/h")
    del band
    expected = np.where(GROUND == NODATA, NODATA, np.clip(20 - rates, 0, 20) / 1000)
    for file in '"mm.tif"', '"band.tif"', '{ file = "cm.tif", unit = "cm/h" }':
        folder.outcome("[[rain]]\nrate = 20\n", infiltration=file, duration=3600, dry_depth=0.5)
        np.testing.assert_allclose(read_raster(folder.out / "final_depth.tif"), expected, atol=2e-6)
        final_balance(folder.out)
    write_raster(folder.path / "si.tif", np.abs(rates) / 3.6e9)
    assert 'unit = "m/s"' in folder.refusal(infiltration='"si.tif"')


@pytest.mark.parametrize(
    "sections, settings, cause",
    [
        ("", {"hazard": "true"}, 'hazard must be "DV"'),
        ("", {"infiltration": 1e-6}, "infiltration is in mm/h"),
        ("", {"infiltration": -5}, "infiltration is in mm/h"),
        (line("a", (4, 4)), {}, "two or more points"),
        (line("a", (0, 0), (0, 8)), {}, "not along the terrain's edge"),
        (line("a", (9, 2), (9, 3)), {}, "only NODATA"),
        (line("a", (4, 4), (40, 4)), {}, "outside the terrain"),
        (line("a", (4, 0), (4, 8)) * 2, {}, 'already a line named "a"'),
        ('[[line]]\nname = "a"\npoints = [1, 2, 3, 4]', {}, "[[x0, y0], [x1, y1]]"),
    ],
)
def test_mistakes_are_named(folder, sections, settings, cause):
    assert cause in folder.refusal(sections, **settings)
