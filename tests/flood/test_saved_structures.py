"""A surge whose culverts and breaches an earlier release modelled otherwise goes on.

surge-of-40150740.tar.xz is from that commit. Never make it again. `job` was stopped on the rising
surge, after its breaches had opened, and `first` is a run that ended there. `whole` has that
release's own tables. One breach has had its cell moved onto the dike, and both have more today.
"""

import shutil
from pathlib import Path

import pytest

from flood_scenarios import read_table
from local_cluster import program, run


@pytest.fixture
def folder(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "surge-of-40150740.tar.xz", tmp_path)
    return tmp_path


def column(table, key, name):
    values = {}
    for row in read_table(table):
        values.setdefault(row[key], []).append(float(row[name] or "nan"))
    return values


def assert_as_that_release(folder, out):
    found, expected = (
        column(one / "gauges.csv", "gauge", "level") for one in (out, folder / "whole")
    )
    assert len(expected) == 4
    for gauge, levels in expected.items():
        assert max(found[gauge]) == pytest.approx(max(levels), abs=0.05), gauge
    found, expected = (read_table(one / "structures.csv")[-5:] for one in (out, folder / "whole"))
    for now, then in zip(found, expected):
        assert now["opened"] == then["opened"]
        assert float(now["volume"] or 0) == pytest.approx(float(then["volume"] or 0), rel=0.05)
    balance = read_table(out / "balance.csv")
    assert all(float(row["in_pipes"]) >= 0 and abs(float(row["error"])) < 0.1 for row in balance)


def hot_start(folder, state, out):
    command = program("polder-flood"), folder / "surge.toml", "--out", folder / out
    assert run(*command, "--set", f"initial_state={folder / state}/state.zarr").digest
    return folder / out


def test_a_stopped_surge_goes_on(folder, start_job):
    job = start_job(
        "--shape 2 --accept-changed-program",
        *(program("polder-flood"), "surge.toml", "--out", "out"),
        directory=folder / "job",
        prefix=["env", "-C", folder],
    )
    assert job.finish().digest and job.status()["resumed_from"] > 0
    assert_as_that_release(folder, folder / "out")


def test_its_state_gives_a_hot_start(folder):
    assert_as_that_release(folder, hot_start(folder, "first", "second"))
