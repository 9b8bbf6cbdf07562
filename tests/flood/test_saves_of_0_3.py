"""A forecast that 0.3.0 saved goes on from any superstep, with all of its water and records.

format-2-of-0.3.0.tar.xz is from that release. Never make it again: users have saves just like
these. Each folder NAME/N is what a power cut left as job save N was written, and NAME/work has the
results of the whole run.
"""

import shutil
from pathlib import Path

import numpy as np
import pytest
import zarr

from flood_scenarios import read_raster, read_table
from local_cluster import program, run

SHORT_LEGS = ("--exchange-every", 12)
JOBS = {
    "chosen": ("2x2", "chosen.toml", "--out", "out", *SHORT_LEGS),
    "flat": ("3", "chosen.toml", "--out", "out"),
    "given": ("2x2", "given.toml", "--out", "out", *SHORT_LEGS),
    "synthetic": ("2x2", "--synthetic", "basin", "--cells", 72, "--steps", 300, *SHORT_LEGS),
    "twice": ("2x2", "scenario.toml", "--out", "out", "--slack", 20),  # begun by 0.1.0
}


@pytest.fixture
def folder(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "format-2-of-0.3.0.tar.xz", tmp_path)
    return tmp_path


def resume(start_job, save, options=""):
    shape, *arguments = JOBS[save.parent.name]
    return start_job(
        f"--shape {shape} --accept-changed-program {options}",
        *(program("polder-flood"), *arguments),
        directory=save / "job",
        prefix=["env", "-C", save],
    )


def check_results(save, least_time):
    """Up to `least_time` they are the old run's, and no step's water is missing or doubled."""
    old, new = save.parent / "work/out", save / "out"
    for table in ("gauges.csv", "balance.csv"):
        before, after = read_table(old / table), read_table(new / table)
        assert [row["time"] for row in after] == [row["time"] for row in before]
        for was, now in zip(before, after):
            assert float(was["time"]) > least_time or was.items() <= now.items()
    for was, now in zip(before, after):
        assert abs(float(now["error"])) < 0.01
        for source in {"inflow", "rain"} & was.keys():
            assert float(now[source]) == pytest.approx(float(was[source]), rel=2e-5)

    old_frames, frames = (zarr.open_consolidated(path / "frames.zarr") for path in (old, new))
    assert frames["time"][:] == pytest.approx(old_frames["time"][:], abs=5)
    kept = int(np.sum(old_frames["time"][:] <= least_time))
    assert np.array_equal(frames["depth"][:kept], old_frames["depth"][:kept])
    assert np.all(frames["depth"][1:].max(axis=(1, 2)) > 0)
    assert np.array_equal(frames["depth"][-1], read_raster(new / "final_depth.tif"))
    assert np.all(read_raster(new / "greatest_depth.tif") >= frames["depth"][:].max(axis=0))


@pytest.mark.parametrize(
    "save, least_time",
    [
        *[(f"chosen/{number}", 0) for number in (1, 60, 124)],  # the first period does not stand
        *[(f"chosen/{number}", 91) for number in (125, 127)],  # its frames wait as drafts
        *[(f"chosen/{number}", 430) for number in (192, 200)],
        ("flat/103", 0),
        *[(f"flat/{number}", 91) for number in (104, 106)],
        ("given/23", 0),
        *[(f"given/{number}", 46) for number in (25, 34)],
        ("given/215", 430),
        ("twice/40", 800),
    ],
)
def test_a_scenario_keeps_its_water_records_and_frames(folder, start_job, save, least_time):
    job = resume(start_job, folder / save)
    assert job.finish().digest
    assert int(Path(save).name) - job.status()["resumed_from"] in (0, 1)
    check_results(folder / save, least_time)


def test_a_synthetic_run_takes_only_the_steps_that_are_left(folder, start_job):
    """The two schemes differ, so each of these has other bits."""
    results = [resume(start_job, folder / f"synthetic/{number}").finish() for number in (1, 15, 30)]
    assert all(result.stdout.startswith("steps 300 ") for result in results)
    assert len({result.digest for result in results}) == 3
    assert results[0].digest == run(program("polder-flood"), *JOBS["synthetic"][1:]).digest


def test_rollbacks_during_and_after_the_migration_change_nothing(folder, start_job, monkeypatch):
    """As under `polder check`, a worker is killed every few rounds."""
    save = folder / "chosen/125"
    calm = resume(start_job, shutil.copytree(save, folder / "chosen/calm")).finish()
    (folder / "evidence").mkdir()
    monkeypatch.setenv("POLDER_CHECK_EVIDENCE", str(folder / "evidence"))
    monkeypatch.setenv("POLDER_CHECK_ROLLBACK_GAP", "9")
    job = resume(start_job, save, "--save-every job=1")
    assert job.finish().digest == calm.digest
    assert all(pod["rollbacks"] > 5 for pod in job.status()["pods"])
    check_results(save, 91)


def test_the_resume_may_lengthen_the_run(folder, start_job):
    save = folder / "given/34"
    scenario = save / "given.toml"
    scenario.write_text(scenario.read_text().replace("duration = 430", "duration = 650"))
    assert resume(start_job, save, "--accept-changed-inputs").finish().digest
    end = read_table(save / "out/balance.csv")[-1]
    assert float(end["time"]) == 650 and float(end["inflow"]) == pytest.approx(60 * 650)


def test_a_save_from_within_an_earlier_upgrade_is_refused(folder, start_job):
    result = resume(start_job, folder / "twice/25").finish()
    assert result.status == 1 and "Resume it with the release that stopped it" in result.stderr


def test_a_state_gives_a_hot_start(folder):
    scenario = folder / "chosen/1/chosen.toml"
    keys = scenario.read_text().replace("duration = 430", "duration = 600")
    scenario.write_text('initial_state = "../work/out/state.zarr"\n' + keys)
    assert run(program("polder-flood"), scenario, "--out", folder / "hot").digest
    balance = read_table(folder / "hot/balance.csv")
    assert read_table(folder / "chosen/work/out/balance.csv")[-1].items() <= balance[0].items()
    assert float(balance[-1]["inflow"]) == pytest.approx(60 * 600)
    assert abs(float(balance[-1]["error"])) < 0.01
