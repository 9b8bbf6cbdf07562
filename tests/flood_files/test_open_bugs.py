"""Inputs that are still misread. Each test asserts what is right, and is expected to fail."""

import pytest

from flood_files.test_daily_cycle import ENDLESS, SELDOM_SAVED, flood, reached, scenario
from flood_files.test_daily_cycle import stop, wait_for
from local_cluster import wait_until
from small_flood import Folder

RAIN = '[[rain]]\nrate = { file = "rain.csv", column = "rain" }\n'
DATED = {"start": "2024-07-01T00:00:00Z", "time_zone": '"UTC"'}


def is_open(slug):
    return pytest.mark.xfail(strict=True, reason=slug)


@pytest.mark.parametrize(
    "typed, clean",
    [
        pytest.param(
            "time,rain,remark\n0,1,a\n10,1,250,\n9000,1,b\n",
            "time,rain\n0,1\n10,1250\n9000,1\n",
            marks=is_open("thousands-comma-spills-into-an-empty-column"),
        ),
        pytest.param(
            "date time offset rain\n2024-06-30 00:00:00 +1000 1\n"
            "2024-07-01 05:00:00 +1000 90\n2024-07-03 00:00:00 +1000 1\n",
            "time,rain\n0,90\n9000,90\n",
            marks=is_open("offset-of-ten-hours-in-its-own-column-is-dropped"),
        ),
    ],
    ids=["thousands", "offset"],
)
def test_a_table_is_read_rightly_or_refused(tmp_path, typed, clean):
    folder = Folder(tmp_path)
    (tmp_path / "rain.csv").write_text(typed)
    result = folder.run(RAIN, **DATED)
    (tmp_path / "rain.csv").write_text(clean)
    assert result.status != 0 or result.digest == folder.run(RAIN, **DATED).digest


@is_open("added-statement-changes-the-inputs-in-mid-run")
def test_a_resume_refuses_a_statement_that_changes_values(tmp_path, start_job):
    keys = f'duration = {ENDLESS}\ninfiltration = {{file = "dem.tif"}}'
    path = scenario(tmp_path, "out", keys, "1")
    (tmp_path / "tide.csv").write_text(f"0,0.5\n{ENDLESS},0.5\n")
    job = start_job(SELDOM_SAVED, *flood(path))
    wait_for(job, lambda: reached(tmp_path / "out") > 0, "a second row")
    stop(job)
    saved = job.status()["saved"]
    path.write_text(path.read_text().replace('"dem.tif"}', '"dem.tif", unit = "in/h"}'))
    options = f"{SELDOM_SAVED} --accept-changed-inputs"
    again = start_job(options, *flood(path), directory=job.directory)
    wait_until(
        lambda: again.launcher.poll() is not None
        or again.status().get("superstep", 0) > saved + 20,
        "a refusal, or steps",
    )
    assert again.launcher.poll() in (1, 2)
