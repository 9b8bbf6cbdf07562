"""An ensemble on hosts that share no folder for its results."""

import shlex

import numpy as np

from flood_scenarios import write_raster
from lab import HEAD, Ssh
from local_cluster import program, run
from small_flood import INFLOW, Folder, gauge


def test_collected_members_give_the_same_files(lab, start_job, tmp_path):
    folder = Folder(tmp_path)
    write_raster(tmp_path / "dem.tif", np.random.default_rng(2).random((20, 700)))
    folder.outcome(INFLOW + gauge(), initial_level=0.5, record='"peak_time"', netcdf="true")
    (tmp_path / "members.csv").write_text("name,inflow.factor\nlow,0.5\nvery high,2\n")
    ensemble = [
        program("polder-flood-ensemble"),
        tmp_path / "scenario.toml",
        tmp_path / "members.csv",
    ]
    assert run(*ensemble, "--out", tmp_path / "local").status == 0

    (lab.work / "hosts").write_text("a\nb\nc\n")
    ensemble += "--out all -- --shape 3 --hosts hosts --collect all --dir=jobs --ssh".split()
    launch = "exec " + shlex.join([*map(str, ensemble), Ssh(lab).command])
    result = start_job("", prefix=[*lab.on(HEAD), "sh", "-c", launch]).finish()
    assert result.status == 0, result.stderr
    for name in "ensemble.nc", "gauges.csv", "map.png", "members/very high/results.nc":
        assert (lab.work / "all" / name).read_bytes() == (tmp_path / "local" / name).read_bytes()
