"""A version of live grids is taken or refused whole, and costs nothing once it is past."""

import os
import re

import numpy as np
import xarray

from flood_physics.lab import Grid, Lab
from flood_scenarios import read_table
from local_cluster import program, wait_until

END = 10**8
CENTRES = np.arange(-1, 5) * 2520.0 + 300


def deliver(path, times, **variables):
    axes = {"time": ("time", times, {"units": "s"}), "y": CENTRES, "x": CENTRES}
    arrays = {
        name: (tuple(axes), values, {"units": unit}) for name, (values, unit) in variables.items()
    }
    xarray.Dataset(arrays, axes).to_netcdf(path.with_name("draft.nc"), engine="scipy")
    path.with_name("draft.nc").rename(path)


def start(start_job, folder, **keys):
    grid = Grid(100, 100, 50)
    file = Lab(folder).write(
        grid, terrain=0 * grid.x - 2, manning=0.03, initial_level=0, duration=END, **keys
    )
    job = start_job("--shape 1", program("polder-flood"), file, "--out", folder / "out")
    wait_until((folder / "out/forcing_used.csv").exists, "the first tables")
    return job


def answer(job, number):
    def answers():
        assert job.launcher.poll() is None, job.stderr
        return list(dict.fromkeys(re.findall(r"at ([\d.]+) s, (took|kept)", job.stderr)))[number:]

    return wait_until(answers, "an answer")[0][1]


def test_weather_with_a_gap_in_any_variable_is_refused_whole(tmp_path, start_job):
    def weather(number, gap=None):
        values = {"u": (5, "m/s"), "v": (2, "m/s"), "p": (1000, "hPa")}
        values = {
            name: (np.full((2, 6, 6), value + number, float), unit)
            for name, (value, unit) in values.items()
        }
        if gap:
            values[gap[0]][0][1, 2, gap[1]] = np.nan
        deliver(tmp_path / "air.nc", [END / 2 if gap else 0, END], **values)

    weather(0)
    u, v, p = ({"file": "../air.nc", "variable": name, "live": True} for name in "uvp")
    job = start(start_job, tmp_path, wind=[{"east": u, "north": v}], pressure=[{"pressure": p}])
    # The pixels of column 4 lie beside the terrain, where only its outermost nodes read them.
    for number, gap in enumerate([("u", 2), ("v", 2), ("p", 4), ("u", 4), None]):
        weather(number + 1, gap)
        assert answer(job, number) == ("kept" if gap else "took")
    assert len(read_table(tmp_path / "out/forcing_used.csv")) == 1 + 2 * 3


def test_nowcasts_leave_no_files_open(tmp_path, start_job):
    def rain(times, rate):
        deliver(tmp_path / "radar.nc", times, rain=(np.full((len(times), 6, 6), rate), "mm/h"))

    rain(np.arange(0, END + 1, 50_000), 0.5)
    job = start(start_job, tmp_path, rain=[{"rate": {"file": "../radar.nc", "live": True}}])
    [worker], counts = job.processes(b"POLDER_CHANNEL="), []
    for number in range(16):
        rain(300 * np.arange(number, number + 24), 1.0 + number)
        assert answer(job, number) == "took"
        counts.append(len(os.listdir(f"/proc/{worker}/fd")))
    assert min(counts[-3:]) < max(counts[:4]) + 5, counts
