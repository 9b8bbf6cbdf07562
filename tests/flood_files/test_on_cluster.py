"""What dividing a scenario among workers, or restarting them, could do to its input and output."""

import numpy as np
import pytest
import xarray

from flood_scenarios import NORTH, WEST, final_balance, read_raster, write_raster
from local_cluster import program, run

CLUSTER = "--shape 2x3 --local 6 --spares 1"


def write_scenario(folder, rows, duration):
    """An inflow that covers most of the grid, so that it straddles every cut."""
    write_raster(folder / "dem.tif", np.random.default_rng(2).random((rows, 40)))
    (folder / "q.csv").write_text(f"0,0\n{duration},4\n")
    (folder / "scenario.toml").write_text(
        f"""
        terrain = "dem.tif"
        manning = 0.04
        duration = {duration}
        gauge_every = 50
        inflow = [{{x = {WEST + 200}, y = {NORTH - 5 * rows}, radius = 180, discharge = "q.csv"}}]
        outflow = [{{edge = "east"}}]
        gauge = [{{name = "first", x = {WEST + 45}, y = {NORTH - 5}}},
                 {{name = "last", x = {WEST + 305}, y = {NORTH + 5 - 10 * rows}}}]
        """
    )
    return folder / "scenario.toml"


def forecast(scenario, name="polder-flood"):
    return program(name), scenario, "--exchange-every", 20, "--out", scenario.parent / name


def results(folder):
    return {
        path.relative_to(folder): path.read_bytes()
        for path in folder.rglob("*.*")
        if path.is_file()
    }


def assert_same_as_serial(job, scenario):
    assert job.finish().digest == run(*forecast(scenario, "polder-flood-serial")).digest
    folder = scenario.parent
    assert results(folder / "polder-flood") == results(folder / "polder-flood-serial")


@pytest.mark.parametrize("rows", [1, 4, 40])
def test_results_do_not_depend_on_the_division(tmp_path, start_job, rows):
    scenario = write_scenario(tmp_path, rows, duration=300)
    assert_same_as_serial(start_job(CLUSTER, *forecast(scenario)), scenario)
    assert final_balance(tmp_path / "polder-flood")["inflow"] == pytest.approx(600, rel=1e-4)


def test_no_row_is_lost_or_doubled_when_the_writer_dies(tmp_path, start_job):
    scenario = write_scenario(tmp_path, rows=40, duration=20_000)
    job = start_job(CLUSTER, *forecast(scenario))
    machines = job.wait_for_superstep(20)["machines"]
    job.signal_machine(next(m for m in machines if any(w["rank"] == 0 for w in m["workers"])))
    assert_same_as_serial(job, scenario)
    assert [pod["rollbacks"] > 0 for pod in job.status()["pods"]] == [True, False]


def add_weather(scenario, duration):
    """A radar in degrees, a tide at two points, and all that a warning needs."""
    folder, random = scenario.parent, np.random.default_rng(3)
    times = np.arange(0, duration, 500)
    rates = random.uniform(-40, 60, (len(times), 9, 12)).clip(0)
    axes = {
        "time": ("time", times, {"units": "s"}),
        "lat": 51.446 + 0.001 * np.arange(9),
        "lon": 2.998 + 0.001 * np.arange(12),
    }
    radar = xarray.Dataset({"rain": (tuple(axes), rates, {"units": "mm/h"})}, axes)
    radar.to_zarr(folder / "radar.zarr", mode="w", encoding={"rain": {"chunks": (1, 9, 12)}})
    write_raster(folder / "soil.tif", random.uniform(0, 20, (40, 40)))
    tide = f"{{x = {WEST}, y = {NORTH}, level = 0.9}}, {{x = {WEST}, y = {NORTH - 400}, level = 1}}"
    more = f"""
        rain = [{{rate = "radar.zarr"}}]
        level = [{{edge = "west", point = [{tide}]}}]
        infiltration = "soil.tif"
        hazard = "UK"
        line = [{{name = "across", points = [[{WEST}, {NORTH}], [{WEST + 390}, {NORTH - 400}]]}}]
        """
    scenario.write_text(scenario.read_text() + more)


def test_weather_and_warnings_come_through_a_crash(tmp_path, start_job):
    scenario = write_scenario(tmp_path, rows=40, duration=15_000)
    add_weather(scenario, 15_000)
    job = start_until_saved(start_job, scenario)
    job.crash_in_pod(1)
    assert_same_as_serial(job, scenario)
    assert job.status()["pods"][1]["rollbacks"] > 0
    balance = final_balance(tmp_path / "polder-flood")
    assert balance["rain"] > 0 and balance["infiltration"] > 0


def test_a_worker_that_only_lends_its_core_after_a_resume_hands_its_cells_over(tmp_path, start_job):
    scenario = write_scenario(tmp_path, rows=40, duration=15_000)
    add_weather(scenario, 15_000)
    job = start_job("--shape 6 --local 6", *forecast(scenario), directory=tmp_path / "job")
    job.wait_for_superstep(20)
    run(program("polder"), "stop", "--dir", job.directory)
    assert job.finish().status == 75
    job = start_job("--shape 6 --local 3", *forecast(scenario), directory=tmp_path / "job")
    assert_same_as_serial(job, scenario)
    assert job.status()["resumed_from"] >= 20


def test_a_hole_in_the_last_rain_stops_the_job_before_its_first_step(tmp_path, start_job):
    scenario = write_scenario(tmp_path, rows=40, duration=100_000)
    add_weather(scenario, 100_000)
    (tmp_path / "radar.zarr/rain/199.0.0").unlink()
    job = start_job(CLUSTER, *forecast(scenario))
    result = job.finish()
    assert result.status == 1 and "199.0.0: this Zarr chunk is missing" in result.stderr
    assert not any(pod["saved"] for pod in job.status()["pods"])


def start_until_saved(start_job, scenario):
    job = start_job(f"{CLUSTER} --save-every job=20", *forecast(scenario))
    job.wait_for(lambda status: status["pods"] and status["pods"][1]["saved"], "a save")
    return job


def test_a_restart_goes_on_with_copies_of_small_inputs(tmp_path, start_job):
    scenario = write_scenario(tmp_path, rows=40, duration=10_000)
    expected = run(program("polder-flood-serial"), scenario, "--out", tmp_path / "calm").digest
    job = start_until_saved(start_job, scenario)
    with job.held():
        (tmp_path / "q.csv").write_text("0,0\n20000,5\n")
        write_raster(tmp_path / "dem.tif", np.zeros((40, 40)))
        scenario.write_text("half an edit")
        job.crash_in_pod(1)
    assert job.finish().digest == expected
    assert job.status()["pods"][1]["rollbacks"] > 0


@pytest.mark.parametrize("terrain", ["dem.tif", "mosaic.vrt"])
def test_a_restart_with_one_changed_cell_of_a_large_terrain_is_refused(
    tmp_path, start_job, terrain
):
    scenario = write_scenario(tmp_path, rows=15_000, duration=1_000_000)
    scenario.write_text(scenario.read_text().replace("dem.tif", terrain))
    heights = read_raster(tmp_path / "dem.tif")
    run("gdalbuildvrt", tmp_path / "mosaic.vrt", tmp_path / "dem.tif")
    job = start_until_saved(start_job, scenario)
    heights[-3, 7] += 1
    write_raster(tmp_path / "new.tif", heights)
    (tmp_path / "new.tif").rename(tmp_path / "dem.tif")
    # Only the lost machine's workers start again, and no other reads that cell.
    [holder] = [m for m in job.status()["machines"] if any(w["rank"] == 5 for w in m["workers"])]
    job.signal_machine(holder)
    result = job.finish()
    assert result.status == 1 and f"{terrain} has changed" in result.stderr
