"""Forecasts, states and records of 0.4.0 go on.

release-0.4.0.tar.xz is from that release. Never make it again. Each folder has a hot start that was
stopped after some live updates and the tide's peak. Today's would declare other fields and nodes.
"""

import shutil
from pathlib import Path

import numpy as np
import pytest

from flood_scenarios import read_raster, read_table
from local_cluster import program, run

SHAPES = {"plain": "--shape 2", "structures": "--shape 3 --local 3"}
BREACH_COLUMNS = [19, 20]


@pytest.fixture(params=SHAPES)
def folder(tmp_path, request):
    shutil.unpack_archive(Path(__file__).parent / "release-0.4.0.tar.xz", tmp_path)
    return tmp_path / request.param


def check_results(folder, out):
    balance = read_table(out / "balance.csv")
    first, monday = balance[0], read_table(folder / "monday/balance.csv")[-1]
    # In a new run the pump's outer strands end in other cells, and start empty.
    stored = [float(row.pop("stored")) - float(row.pop("in_pipes", 0)) for row in (first, monday)]
    assert first == monday and stored[0] == pytest.approx(stored[1], abs=1e-4)
    assert balance[-1]["time"] == "6000" and abs(float(balance[-1]["error"])) < 0.01
    [warning] = read_table(out / "warnings.csv")
    assert 600 < float(warning["time"]) <= 800 and 0.95 < float(warning["greatest_level"]) < 1.05
    before, after = (read_raster(path / "greatest_level.tif") for path in (folder / "monday", out))
    assert np.all(np.delete(after >= before, BREACH_COLUMNS, axis=1))


def test_a_forecast_resumes_with_its_updates(folder, start_job):
    taken = read_table(folder / "out/forcing_used.csv")
    shutil.rmtree(folder / "monday/state.zarr")
    job = start_job(
        f"{SHAPES[folder.name]} --accept-changed-program",
        *(program("polder-flood"), "tuesday.toml", "--out", "out"),
        directory=folder / "job",
        prefix=["env", "-C", folder],
    )
    assert job.finish().digest and job.status()["resumed_from"] >= 80
    check_results(folder, folder / "out")
    now = read_table(folder / "out/forcing_used.csv")
    assert len(now) == len(taken) and all(a.items() <= b.items() for a, b in zip(taken, now))


def test_a_state_and_a_record_give_a_new_run(folder):
    command = program("polder-flood"), folder / "tuesday.toml", "--out", folder / "again"
    command += "--repeat", folder / "out/forcing_used.csv"
    assert run(*command).digest
    check_results(folder, folder / "again")
    result = run(*command, "--set", "inflow.discharge=0")
    assert result.status == 1 and "forcing_used.csv" in result.stderr
