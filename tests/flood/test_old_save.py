"""A forecast that was saved in format 1 goes on, with all of its water and records.

format-1.tar.xz is from commit b48aecc. Never make it again: users have saves just like these. It
has a scenario, that release's results for all of it, and a folder for each place where a save could
fall. Beside a save, `water` is the moment and the state that the release's scalar loop had there.
"""

import shutil
import struct
from pathlib import Path

import numpy as np
import pytest
import zarr

from flood_scenarios import final_balance, read_raster, read_table
from local_cluster import program, run

SYNTHETIC = ("--synthetic", "basin", "--cells", 72, "--steps", 9000, "--exchange-every", 12)
SCENARIO = ("scenario.toml", "--out", "out", "--slack", 20)
FRAME_EVERY = 400
LEVELS = {"between-batches": "2", "in-first-turn": "2", "in-second-turn": "2", "synthetic": "4x2"}


@pytest.fixture
def folder(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "format-1.tar.xz", tmp_path)
    return tmp_path


@pytest.fixture
def resume(start_job, folder):
    def start(save, arguments=SCENARIO, options=""):
        return start_job(
            f"--shape {LEVELS.get(save, '2x2')} --accept-changed-program {options}",
            program("polder-flood"),
            *arguments,
            directory=folder / save / "job",
            prefix=["env", "-C", folder],
        )

    return start


def scalar_digest(folder, save, arguments=SCENARIO):
    command = program("serial-from-state"), f"{save}/water", *arguments
    return run("env", "-C", folder, *command).digest


def saved_time(folder, save):
    return struct.unpack_from("d", (folder / save / "water").read_bytes())[0]


def restore_frames(folder, save):
    """The old run went on after its save. Returns the frames from before it, and drops the rest."""
    store = shutil.copytree(folder / save / "out/frames.zarr", folder / "out/frames.zarr")
    frames = zarr.open(store)["depth"][: int(saved_time(folder, save) // FRAME_EVERY) + 1]
    kept = len(frames) - (save == "in-a-frame")
    for chunk in store.glob("*/[0-9]*"):
        if chunk.parent.name in ("depth", "time") and int(chunk.name[0]) >= kept:
            chunk.unlink()
    return frames


def check_results(folder, save, old_frames):
    old, new, time = folder / "whole-run", folder / "out", saved_time(folder, save)
    for table in ("gauges.csv", "balance.csv"):
        before, after = read_table(old / table), read_table(new / table)
        assert [row["time"] for row in after] == [row["time"] for row in before]
        for was, now in zip(before, after):
            assert float(was["time"]) > time or now == was
    assert abs(final_balance(new)["error"]) < 0.01  # of 45,000 m3

    arrival = read_raster(old / "arrival_time.tif")
    reached = (arrival >= 0) & (arrival < time - 1)
    assert reached.sum() > 400
    assert np.array_equal(read_raster(new / "arrival_time.tif")[reached], arrival[reached])
    assert np.all(read_raster(new / "greatest_depth.tif") >= old_frames.max(axis=0))

    frames = zarr.open_consolidated(new / "frames.zarr")
    assert list(frames["time"]) == [0, 400, 800, 1200]
    assert np.array_equal(frames["depth"][: len(old_frames)], old_frames)
    assert np.array_equal(frames["depth"][-1], read_raster(new / "final_depth.tif"))


def test_a_synthetic_run_ends_as_the_scalar_loop_does_from_its_state(folder, resume):
    job = resume("synthetic", SYNTHETIC)
    assert job.finish().digest == scalar_digest(folder, "synthetic", SYNTHETIC)
    assert job.status()["resumed_from"] == 179


@pytest.mark.parametrize(
    "save", ["between-epochs", "in-a-frame", "between-batches", "after-the-last-step"]
)
def test_a_scenario_keeps_its_water_records_and_frames(folder, resume, save):
    old_frames = restore_frames(folder, save)
    assert resume(save).finish().digest == scalar_digest(folder, save)
    check_results(folder, save, old_frames)


@pytest.mark.parametrize("save", ["in-first-turn", "in-second-turn"])
def test_no_water_is_lost_where_rows_were_saved_steps_apart(folder, resume, save):
    old_frames = restore_frames(folder, save)
    assert resume(save).finish().digest
    check_results(folder, save, old_frames)


def test_a_save_from_before_the_first_step_starts_anew(folder, resume):
    whole_run = run("env", "-C", folder, program("polder-flood-serial"), *SCENARIO)
    assert resume("before-the-plan").finish().digest == whole_run.digest


def test_rollbacks_during_and_after_the_migration_change_nothing(folder, resume, monkeypatch):
    """As under `polder check`, a worker is killed every few rounds."""
    (folder / "evidence").mkdir()
    monkeypatch.setenv("POLDER_CHECK_EVIDENCE", str(folder / "evidence"))
    monkeypatch.setenv("POLDER_CHECK_ROLLBACK_GAP", "9")
    old_frames = restore_frames(folder, "in-a-frame")
    job = resume("in-a-frame", options="--save-every job=1")
    assert job.finish().digest == scalar_digest(folder, "in-a-frame")
    assert all(pod["rollbacks"] > 5 for pod in job.status()["pods"])
    check_results(folder, "in-a-frame", old_frames)
