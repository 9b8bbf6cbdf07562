"""Forecasts that were saved in format 2 go on, and a state of that release gives a hot start.

format-2.tar.xz is from release 0.2.0. Never make it again: users have saves just like these. It
has two jobs that were stopped early, with their tables, and the state of a run that finished.
"""

import shutil
from pathlib import Path

import pytest

from flood_scenarios import read_raster, read_table
from local_cluster import program, run


@pytest.fixture
def folder(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "format-2.tar.xz", tmp_path)
    return tmp_path


def assert_ends_like_a_new_run(folder, out, scenario):
    assert run(program("polder-flood"), folder / scenario, "--out", folder / "new").digest
    depth = read_raster(folder / "new/final_depth.tif")
    assert read_raster(out / "final_depth.tif") == pytest.approx(depth, abs=1e-3)
    found, expected = (read_table(path / "balance.csv")[-1] for path in (out, folder / "new"))
    # That release let up to seven steps' infiltration wait, which a save does not hold.
    for column, share in ("inflow", 1e-6), ("rain", 1e-6), ("infiltration", 5e-4):
        assert float(found[column]) == pytest.approx(float(expected[column]), rel=share)
    assert abs(float(found["error"])) < 0.01


@pytest.mark.parametrize("step, saved", [("chosen", 161), ("given", 227)])
def test_a_save_resumes_and_keeps_its_rows(folder, start_job, step, saved):
    shown = read_table(folder / step / "gauges.csv")
    job = start_job(
        "--shape 2x2 --accept-changed-program",
        *(program("polder-flood"), f"{step}.toml", "--out", step, "--exchange-every", 12),
        directory=folder / f"{step}-job",
        prefix=["env", "-C", folder],
    )
    assert job.finish().digest
    assert job.status()["resumed_from"] == saved
    assert read_table(folder / step / "gauges.csv")[: len(shown)] == shown
    assert_ends_like_a_new_run(folder, folder / step, f"{step}.toml")


def test_a_state_gives_a_hot_start(folder):
    keys = 'initial_state = "first/state.zarr"\n' + (folder / "chosen.toml").read_text()
    (folder / "hot.toml").write_text(keys)
    assert run(program("polder-flood"), folder / "hot.toml", "--out", folder / "hot").digest
    assert read_table(folder / "hot/balance.csv")[0] == read_table(folder / "first/balance.csv")[-1]
    assert_ends_like_a_new_run(folder, folder / "hot", "chosen.toml")


def test_a_save_goes_on_although_its_time_step_held_currents_back(tmp_path, start_job):
    """format-2-steep.tar.xz is from the same commit, which let a step hold currents back."""
    shutil.unpack_archive(Path(__file__).parent / "format-2-steep.tar.xz", tmp_path)
    new = run(program("polder-flood"), tmp_path / "steep.toml", "--out", tmp_path / "new")
    assert new.digest
    job = start_job(
        "--shape 2 --local 3 --accept-changed-program",
        *(program("polder-flood"), "steep.toml", "--out", "out", "--exchange-every", 12),
        directory=tmp_path / "steep-job",
        prefix=["env", "-C", tmp_path],
    )
    assert job.finish().digest
    assert job.status()["resumed_from"] > 0
    end = read_table(tmp_path / "out/balance.csv")[-1]
    assert float(end["inflow"]) == pytest.approx(16 * 60_000)
    assert abs(float(end["error"])) < 0.01


def test_a_save_may_have_begun_from_a_result_in_its_own_folder(tmp_path, start_job):
    """format-2-reused.tar.xz is from the same commit, which let a run replace its initial depth."""
    shutil.unpack_archive(Path(__file__).parent / "format-2-reused.tar.xz", tmp_path)
    new = run(program("polder-flood"), tmp_path / "today.toml", "--out", tmp_path / "out")
    assert "would replace" in new.stderr
    job = start_job(
        "--shape 2 --local 3 --accept-changed-program",
        *(program("polder-flood"), "today.toml", "--out", "out", "--exchange-every", 12),
        directory=tmp_path / "job",
        prefix=["env", "-C", tmp_path],
    )
    assert job.finish().digest
    assert job.status()["resumed_from"] > 0
    balance = read_table(tmp_path / "out/balance.csv")
    assert float(balance[0]["stored"]) == pytest.approx(0.5 * 16 * 16 * 100)
    assert float(balance[-1]["time"]) == 100_000 and abs(float(balance[-1]["error"])) < 0.01
