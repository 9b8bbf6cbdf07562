"""Warnings and peaks follow the water at every step, on the ground as it then is."""

import json

import numpy as np
import pytest
from osgeo import gdal

from flood_files.test_on_cluster import results
from flood_physics.lab import Grid, Lab, Series
from flood_scenarios import read_table, write_raster
from local_cluster import program, run

COAST = Grid(60, 40, 10)
DIKE = np.select([COAST.x < 200, COAST.x < 240], [-3.0, 5], 0)
GAP = {"box": [200, 150, 240, 250], "start": 0, "duration": 600, "bottom": -2}


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def state_of(out, **statements):
    return {"file": str(out.folder / "state.zarr"), **statements}


def flash_flood(lab, **keys):
    grid = Grid(100, 21, 5)
    river = Series([0, 930, 1200, 1600, 1800], [2, 2, 120, 2, 2])
    return lab.write(
        grid,
        terrain=10 - 0.01 * grid.x + 0.1 * abs(grid.y - 52.5),
        manning=0.035,
        duration=1800,
        record=["greatest_level", "peak_time"],
        inflow=[{"box": [0, 40, 5, 65], "discharge": river}],
        outflow=[{"edge": "east"}],
        gauge=[{"name": "town,\n,,", "x": 252.5, "y": 52.5, "warning_level": 9}],
        **keys,
    )


@pytest.mark.parametrize("keys", [{"gauge_every": 900}, {}])
def test_a_peak_between_two_reports_gives_its_warning(lab, start_job, keys):
    times, levels = lab.run_file(flash_flood(lab, gauge_every=2)).gauge("town,\n,,")
    file = flash_flood(lab, **keys)
    out = lab.run_file(file)
    [warning] = read_table(out.folder / "warnings.csv")
    assert float(warning["time"]) == pytest.approx(times[levels >= 9][0], abs=3)
    assert float(warning["greatest_level"]) == pytest.approx(out.raster("greatest_level")[10, 50])
    assert float(warning["peak_time"]) == pytest.approx(out.raster("peak_time")[10, 50], abs=1)

    job = start_job(
        "--shape 3 --local 3", program("polder-flood"), file, "--out", lab.folder / "three"
    )
    assert job.finish().digest
    assert run(program("polder-flood-serial"), file, "--out", lab.folder / "serial").digest
    assert results(out.folder) == results(lab.folder / "three") == results(lab.folder / "serial")


def test_an_ensemble_counts_such_a_peak(lab):
    (lab.folder / "members.csv").write_text("name,inflow.factor\nlow,0.1\nhigh,1\n")
    files = flash_flood(lab, gauge_every=900), lab.folder / "members.csv"
    result = run(program("polder-flood-ensemble"), *files, "--out", lab.folder / "all")
    assert result.status == 0, result.stderr
    assert [row["probability"] for row in read_table(lab.folder / "all/warnings.csv")] == ["0.5"]


def surge(lab, duration, **keys):
    return lab.run(
        COAST,
        terrain=DIKE,
        manning=0.03,
        duration=duration,
        gauge_every=5,
        record=["greatest_level", "peak_time"],
        level=[{"edge": "west", "level": Series([0, 900, 1800, 4000], [-1, 4, -1, -1])}],
        gauge=[{"name": "gap", "x": 205, "y": 195, "warning_level": 1}],
        **keys,
    )


def test_the_peak_in_a_breach_is_that_of_its_water_and_outlasts_the_breach(lab):
    out = surge(lab, 2400, initial_level=-1, breach=[GAP | {"duration": 2400}])
    times, levels = out.gauge("gap")
    levels = np.where(out.gauge("gap", "depth").values >= 0.1, levels, -9)
    [warning] = read_table(out.folder / "warnings.csv")
    assert float(warning["greatest_level"]) == pytest.approx(levels.max(), abs=0.03)
    assert out.raster("greatest_level")[20, 20] == pytest.approx(levels.max(), abs=0.03)
    assert out.raster("peak_time")[20, 20] == pytest.approx(float(warning["peak_time"]), abs=1)

    mended = surge(lab, 2410, initial_state=state_of(out, keep="levels"))
    assert np.array_equal(*(day.raster("greatest_level")[:, :24] for day in (out, mended)))


@pytest.mark.parametrize("trigger", [{"start": 0}, {"level": 1}])
def test_a_mended_breach_lifts_no_water(lab, trigger):
    sea = dict(terrain=DIKE, manning=0.03, level=[{"edge": "west", "level": 2}])
    gap = {key: GAP[key] for key in ("box", "duration", "bottom")} | trigger
    monday = lab.run(COAST, **sea, initial_depth=5.0 * (DIKE < 0), duration=900, breach=[gap])
    lab.run(COAST, **sea, initial_state=state_of(monday), duration=901, breach=[gap])
    assert 'keep = "levels"' in lab.refusal(
        COAST, **sea, initial_state=state_of(monday), duration=901
    )
    tuesday = lab.run(COAST, **sea, initial_state=state_of(monday, keep="levels"), duration=901)
    assert monday.depth[DIKE == 5].max() > 3 and tuesday.depth[DIKE == 5].max() == 0


@pytest.mark.parametrize("keep", ["levels", "depths"])
@pytest.mark.parametrize("change", [2, -0.3])
def test_old_peaks_stay_as_they_were_on_new_ground(lab, keep, change):
    grid = Grid(40, 6, 10)
    beach, tide = 0.01 * grid.x - 2, Series([0, 1500, 3000, 9000], [0, 1.5, -1, -1])
    keys = dict(manning=0.03, record=["greatest_level"], level=[{"edge": "west", "level": tide}])
    days = [lab.run(grid, **keys, terrain=beach, initial_level=0, duration=5000)]
    for duration in (5100, 5200):
        state, bank = state_of(days[-1], keep=keep), beach + change * (grid.x == 255)
        days.append(lab.run(grid, **keys, terrain=bank, initial_state=state, duration=duration))
        for name in ("greatest_level", "greatest_depth"):
            np.testing.assert_allclose(days[-1].raster(name), days[0].raster(name), atol=1e-5)


def test_water_under_a_greater_dry_depth_still_counts_as_flooded(lab):
    grid = Grid(8, 8, 10)
    keys = dict(terrain=0 * grid.x, manning=0.04, record=["time_flooded"])
    monday = lab.run(grid, **keys, initial_level=0.015, arrival_depth=0.01, duration=100)
    tuesday = lab.run(grid, **keys, initial_state=state_of(monday), dry_depth=0.02, duration=900)
    assert np.all(tuesday.raster("time_flooded") == 900)


def test_a_long_memory_of_structures_is_not_needed_after_a_save(lab, start_job):
    grid = Grid(290, 290, 5)
    keys = dict(
        terrain=0 * grid.x,
        time_step=0.5,
        manning=0.03,
        breach=[{"box": [10, 10, 1440, 1440], "level": 1, "duration": 20, "bottom": -1}],
    )
    monday = lab.run(grid, **keys, initial_level=2, duration=1)
    file = lab.write(grid, **keys, initial_state=state_of(monday), duration=4000, frame_every=0.5)
    command = program("polder-flood"), file, "--out", lab.folder / "tuesday"
    job = start_job("--shape 1", *command)
    job.wait_for(lambda now: now["progress"] and now["progress"]["now"] > 1)
    job.launcher.terminate()
    assert job.finish().status == 75

    monday.folder.rename(lab.folder / "gone")
    reached = job.status()["progress"]["now"]
    job = start_job("--shape 1", *command, directory=job.directory)
    job.wait_for(lambda now: now["progress"] and now["progress"]["now"] > reached)
    assert read_table(lab.folder / "tuesday/structures.csv")[-1]["opened"] == "0"


def test_the_progress_shows_no_time_that_is_taken_back(lab, start_job):
    """Long steps run through the quiet spell, and far into a flood that takes them back."""
    grid = Grid(100, 100, 10)
    river = Series([0, 4500, 5100, 10**6], [0, 0, 3000, 3000])
    file = lab.write(
        grid,
        terrain=20 - 0.002 * grid.x,
        manning=0.04,
        duration=10**6,
        inflow=[{"x": 300, "y": 500, "radius": 50, "discharge": river}],
        outflow=[{"edge": "east", "slope": 0.002}],
        frame_every=120,
    )
    job = start_job("--shape 1", program("polder-flood"), file, "--out", lab.folder / "out")
    status = job.wait_for(lambda now: now["progress"] and now["progress"]["now"] > 5100)
    # A frame shows only once its period stands.
    frames = json.loads((lab.folder / "out/frames.zarr/depth/.zarray").read_text())["shape"][0]
    assert status["progress"]["now"] <= 120 * frames


@pytest.mark.parametrize(
    "epsg, west, north",
    [(27572, 600_000, 2_200_000), (2056, 2_600_000, 1_200_000), (5514, -740_000, -1_040_000)],
)
def test_netcdf_results_have_a_system_that_cf_cannot_state(tmp_path, epsg, west, north):
    write_raster(tmp_path / "dem.tif", np.zeros((4, 5)), (west, 10, 0, north, 0, -10), epsg)
    keys = "manning = 0.03\nduration = 10\ninitial_level = 1\nframe_every = 5\nnetcdf = true\n"
    (tmp_path / "lake.toml").write_text('terrain = "dem.tif"\n' + keys)
    assert run(program("polder-flood"), tmp_path / "lake.toml", "--out", tmp_path / "out").digest
    terrain = gdal.Open(str(tmp_path / "dem.tif"))
    for name in ("results.nc:final_depth", "results.nc:arrival_time", "frames.nc:depth"):
        layer = gdal.Open(f"NETCDF:{tmp_path}/out/{name}")
        assert layer.GetSpatialRef().GetAuthorityCode(None) == str(epsg)
        assert layer.GetGeoTransform() == terrain.GetGeoTransform()
