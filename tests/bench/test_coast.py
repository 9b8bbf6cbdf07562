"""The workload `coast`."""

import subprocess

import numpy as np
from osgeo import gdal

from flood_scenarios import NODATA, final_balance, read_raster, read_table
from local_cluster import ROOT, program


def make(folder, *options):
    subprocess.run([ROOT / "bench/coast.py", folder, *map(str, options)], check=True)
    return {path.name: path.read_bytes() for path in folder.rglob("*.*")}


def forecast(folder, *more):
    command = [program("polder-flood"), folder / "scenario.toml", "--out", folder / "out", *more]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_the_files_depend_on_the_seed_alone(tmp_path):
    one, same, other = (
        make(tmp_path / name, "--cells", 100, "--seed", seed) for name, seed in zip("abc", "112")
    )
    assert one == same
    assert all(one[name] != other[name] for name in ("0-0.tif", "rain.nc", "scenario.toml"))


def test_it_has_every_kind_of_forcing_and_fine_rain_changes_nothing(tmp_path):
    options = ["--cells", 300, "--duration", 120]
    make(tmp_path / "coarse", *options)
    make(tmp_path / "fine", *options, "--fine-rain")
    assert forecast(tmp_path / "coarse") == forecast(tmp_path / "fine")
    balance = final_balance(tmp_path / "coarse/out")
    assert balance["inflow"] > 0 and balance["rain"] > 0 and balance["level"] != 0
    assert len({row["gauge"] for row in read_table(tmp_path / "coarse/out/gauges.csv")}) == 100
    heights = read_raster(tmp_path / "coarse/terrain.vrt")
    assert list(np.unique(heights)[:2]) == [NODATA, -500]


def test_a_forecast_may_leave_out_its_rasters(tmp_path):
    def results():
        return {path.name: path.is_file() and path.read_bytes() for path in tmp_path.glob("out/*")}

    make(tmp_path, "--cells", 300, "--duration", 6, "--frames", 0)
    forecast(tmp_path)
    rest = {name: data for name, data in results().items() if name.endswith((".csv", ".png"))}
    forecast(tmp_path, "--no-rasters")
    assert results() == rest and len(rest) == 4


def test_a_hot_start_that_many_threads_read_has_the_bits_of_one_run(tmp_path):
    make(tmp_path, "--cells", 1100, "--duration", 6, "--frames", 0, "--deepest", 20)
    scenario = tmp_path / "scenario.toml"
    text = "time_step = 0.2\n" + scenario.read_text()  # a chosen one starts afresh
    scenario.write_text(text)
    whole = forecast(tmp_path).split()[-1]
    scenario.write_text(text.replace("duration = 6", "duration = 3"))
    forecast(tmp_path)
    (tmp_path / "out").rename(tmp_path / "first")
    scenario.write_text(text.replace("initial_level = 0", 'initial_state = "first/state.zarr"'))
    assert forecast(tmp_path).split()[-1] == whole


def test_a_large_terrain_repeats_with_no_seam(tmp_path):
    subprocess.run([ROOT / "bench/coast.py", tmp_path, "--cells", "20000"], check=True)
    terrain = gdal.Open(str(tmp_path / "terrain.vrt"))
    across_seams = terrain.ReadAsArray(8191, 16383, 2, 2)
    assert np.ptp(across_seams) < 2
    assert terrain.ReadAsArray(19999, 19999, 1, 1) == terrain.ReadAsArray(3615, 3615, 1, 1)
