"""A stopped forecast goes on although today's release reads its files or settings otherwise.

Each archive is from the release in its name. Never make it again.
"""

import re
import shutil
from pathlib import Path

import numpy as np
import pytest
import xarray

from flood_scenarios import read_raster, read_table
from local_cluster import program

INPUTS, INCOMPLETE = "--accept-changed-inputs", "--accept-incomplete-save"


class Stopped:
    def __init__(self, start_job, path, shape):
        self.start_job, self.path, self.shape = start_job, path, shape

    def resume(self, flags="", *settings):
        return self.start_job(
            f"--shape {self.shape} --accept-changed-program {flags}",
            *(program("polder-flood"), "scenario.toml", "--out", "out"),
            *(word for setting in settings for word in ("--set", setting)),
            directory=self.path / "job",
            prefix=["env", "-C", self.path],
        )

    def refusal(self, flags=""):
        result = self.resume(flags).finish()
        assert result.status == 1, result
        return result.stderr

    def finish(self, *arguments):
        job = self.resume(*arguments)
        assert job.finish().digest and job.status()["resumed_from"] > 0
        return job.stderr

    def edit(self, pattern, text, count=0):
        scenario = self.path / "scenario.toml"
        edited, changes = re.subn(pattern, text, scenario.read_text(), count=count)
        assert changes
        scenario.write_text(edited)

    def inflow(self):
        return float(read_table(self.path / "out/balance.csv")[-1]["inflow"])


@pytest.fixture
def stopped(start_job, tmp_path):
    def unpack(archive, case=""):
        shutil.unpack_archive(Path(__file__).parent / f"{archive}.tar.xz", tmp_path)
        return Stopped(start_job, tmp_path / case, 2 if case else 1)

    return unpack


@pytest.mark.parametrize("case", ["small-cells", "wind", "live-wind"])
@pytest.mark.parametrize("lost", ["job", "archive"])
def test_what_0_4_read_rightly_resumes_from_disks_or_archive(stopped, case, lost):
    forecast = stopped("readings-of-0.4.0", case)
    shutil.rmtree(forecast.path / lost)
    assert "0.4.0" not in forecast.finish("--archive archive")


@pytest.mark.parametrize(
    "case, settings, discharge",
    [
        ("set-file", ["inflow.1.discharge=b.csv"], 3 + 1),
        ("set-name", ["inflow.river.factor=2"], 2 * 2 + 1),
        ("set-order", ["inflow.1.factor=2", "inflow.factor=3"], 3 * (2 + 1)),
    ],
)
def test_settings_keep_the_meaning_that_they_had(stopped, case, settings, discharge):
    forecast = stopped("readings-of-0.4.0", case)
    assert f"--set {settings[0]}" in forecast.finish("", *settings)
    assert forecast.inflow() == pytest.approx(300 * discharge, rel=1e-3)


MISREAD = {
    "lost-mapping": "the place of classic.nc",
    "runs": "the times of classic.nc",
    "live-runs": "the times of classic.nc",
    "members": "the members of classic.nc",
    "direction": "the directions of classic.nc",
    "grads": "the latitudes of dem.tif",
    "kilometres": "the place of levee.geojson",
    "feet": "the unit of levee.csv",
    "inch-mark": "the rows of levee.csv",
}


@pytest.mark.parametrize("case", MISREAD)
def test_what_0_4_misread_is_named_and_can_go_on(stopped, case):
    forecast = stopped("readings-of-0.4.0", case)
    refusal = forecast.refusal()
    assert f"misread {MISREAD[case]}," in refusal and INCOMPLETE in refusal
    forecast.finish(" ".join(set(re.findall(r"--accept-[a-z-]+", refusal.split("misread")[-1]))))


def test_a_mended_statement_needs_the_users_word_and_allows_no_other_frame(stopped):
    forecast = stopped("readings-of-0.4.0", "field-in-feet")
    forecast.edit('file = "levee.csv"', re.search(r"file = \{.*?\}", forecast.refusal())[0])
    assert INCOMPLETE in forecast.refusal(INPUTS)
    forecast.edit("manning = 0.03", "manning = 0.05")
    assert "has changed" in forecast.refusal(f"{INPUTS} {INCOMPLETE}")
    forecast.edit("manning = 0.05", "manning = 0.03")
    forecast.finish(f"{INPUTS} {INCOMPLETE}")
    assert read_raster(forecast.path / "out/final_depth.tif")[:, 6:].max() == 0


def test_a_radar_with_unwritten_pixels_beside_the_terrain_is_unchanged(stopped):
    forecast = stopped("masked-radar-of-0.4.0")
    forecast.finish()
    rain = float(read_table(forecast.path / "out/balance.csv")[-1]["rain"])
    assert rain == pytest.approx(0.08 * 80**2, rel=1e-3)


@pytest.mark.parametrize(
    "old, new",
    [
        ('name = "bridge"', 'name = "town"\nx = 55\ny = 55\n[[gauge]]\nname = "bridge"'),
        (r"(?s)\[\[gauge.*", ""),
        ("y = 15", 'y = 15\n[[line]]\nname = "road"\npoints = [[40, 0], [40, 80]]'),
    ],
)
def test_the_users_word_allows_no_other_gauges(stopped, old, new):
    forecast = stopped("masked-radar-of-0.4.0")
    scenario = (forecast.path / "scenario.toml").read_text()
    forecast.edit(old, new)
    assert "since this job began" in forecast.refusal(f"{INPUTS} {INCOMPLETE}")
    (forecast.path / "scenario.toml").write_text(scenario)
    forecast.finish(INPUTS)


@pytest.mark.parametrize("remedy", ["braided = true", r"box = \[.*?\]"])
def test_a_job_of_0_4_shares_no_rating_with_dry_land(stopped, remedy):
    """The save is of flat ground, so this gives it the bank and the outflow."""
    forecast = stopped("masked-radar-of-0.4.0")
    lines = (forecast.path / "dem.asc").read_text().splitlines()
    lines[-3] = "5 " * 8
    (forecast.path / "bank.asc").write_text("\n".join(lines) + "\n")
    forecast.edit("dem.asc", "bank.asc")
    (forecast.path / "rating.csv").write_text("level,discharge\n0,0\n1,1\n2,3\n3,6\n")
    forecast.edit(r"\[\[gauge", '[[outflow]]\nedge = "east"\nrating = "rating.csv"\n[[gauge')
    refusal = forecast.refusal(f"{INPUTS} {INCOMPLETE}")
    assert "a bank parts" in refusal
    forecast.edit("rating = ", f"{re.search(remedy, refusal)[0]}\nrating = ")
    forecast.finish(f"{INPUTS} {INCOMPLETE}")


def test_any_number_of_series_takes_the_offered_lines(stopped):
    forecast = stopped("six-series-of-0.3.0")
    lines = set(re.findall(r'paste it: discharge = (\{ file = ("[^"]+").*?\})', forecast.refusal()))
    assert len(lines) == 6
    for line, file in lines:
        forecast.edit(file, line)
    forecast.finish(INPUTS)
    assert forecast.inflow() == pytest.approx(6 * 56_000, abs=10)


def test_a_live_series_takes_the_unit_of_its_label_and_updates(stopped):
    forecast = stopped("live-cfs-of-0.3.0")
    flows = {0: 1, 90_000: 1, 90_001: 9, 110_000: 9}
    rows = "".join(f"{time},{flow / 0.3048**3:.6f}\n" for time, flow in flows.items())
    (forecast.path / "river.csv").write_text(f"time,flow (cfs) at the bridge\n{rows}")
    forecast.edit("live = true", 'live = true, unit = "cfs"')
    forecast.finish(INPUTS)
    assert forecast.inflow() == pytest.approx(180_000, abs=100)


def test_the_frames_before_an_upgrade_get_their_dates(stopped):
    forecast = stopped("frames-of-0.3.0")
    forecast.finish()
    frames = xarray.open_zarr(str(forecast.path / "out/frames.zarr"))
    seconds = (frames.date - np.datetime64("2024-01-31T18:00")) / np.timedelta64(1, "s")
    assert len(seconds) == 15 and seconds.values == pytest.approx(frames.time.values)
