"""A forecast that 40150740 stopped in the middle of an advance goes on.

sea-of-40150740.tar.xz is from that commit. Never make it again. The job ran on 36 machines, so its
planners had two tiers. It has deep water, a chosen time step, a kept copy and frames. `whole` has
that release's results of a whole run.
"""

import shutil
from pathlib import Path

import numpy as np
import pytest
import zarr

from flood_scenarios import read_raster, read_table
from local_cluster import program


def resume(start_job, folder, machines):
    shutil.unpack_archive(Path(__file__).parent / "sea-of-40150740.tar.xz", folder)
    job = start_job(
        f"--shape 6x6 --local {machines} --dead-after 10 --accept-changed-program",
        *(program("polder-flood"), "sea.toml", "--out", "out", "--exchange-every", 4),
        directory=folder / "job",
        prefix=["env", "-C", folder],
    )
    digest = job.finish().digest
    assert job.status()["resumed_from"] > 0
    return digest


def check_results(old, new):
    """A later scheme or clock may change the last digits."""
    for table, column, error in ("gauges.csv", "level", 0.01), ("balance.csv", "rain", 1):
        before, after = read_table(old / table), read_table(new / table)
        assert [row["time"] for row in after] == [row["time"] for row in before]
        assert [float(row[column]) for row in after] == pytest.approx(
            [float(row[column]) for row in before], abs=error
        )
    assert all(abs(float(row["error"])) < 1 for row in after)
    before, after = (read_raster(path / "greatest_depth.tif") for path in (old, new))
    assert np.abs(after - before).max() < 0.05
    before, after = (zarr.open_consolidated(path / "frames.zarr")["depth"] for path in (old, new))
    assert after.shape == before.shape and np.abs(after[:] - before[:]).max() < 0.05


def test_it_gives_the_same_results_on_any_machines(start_job, tmp_path):
    digests = set()
    for machines in 36, 1:
        folder = tmp_path / str(machines)
        digests.add(resume(start_job, folder, machines))
        check_results(folder / "whole", folder / "out")
    assert len(digests) == 1
