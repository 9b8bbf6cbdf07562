"""A resume takes a statement that was added to its scenario only if it changes no value."""

import numpy as np
import pytest

from flood_files.test_daily_cycle import ENDLESS, SELDOM_SAVED, flood, reached, scenario
from flood_files.test_daily_cycle import stop, wait_for
from flood_files.test_rain_grids import cube
from local_cluster import wait_until

HALF = ENDLESS / 2
HARMFUL = {
    'terrain = {file = "dem.tif"': ["nodata = 0.5"],
    'infiltration = {file = "soil.tif"': ['unit = "in/h"', "nodata = 0.5"],
    '{file = "rain.nc"': ['period = "before"', 'unit = "in/h"'],
    '{file = "tide.csv"': ['unit = "ft"'],
}
IDLE = {
    'terrain = {file = "dem.tif"': "nodata = []",
    'infiltration = {file = "soil.tif"': 'unit = "mm/h"',
    '{file = "rain.nc"': 'period = "after", unit = "mm/h"',
    '{file = "tide.csv"': 'unit = "m"',
}


@pytest.mark.parametrize("live", ["false", "true"])
def test_a_resume_refuses_each_statement_that_changes_values(tmp_path, start_job, live):
    keys = f'duration = {ENDLESS}\ninfiltration = {{file = "soil.tif"}}'
    path = scenario(tmp_path, "out", keys, f'{{file = "rain.nc", live = {live}}}')
    text = path.read_text().replace('"dem.tif"', '{file = "dem.tif"}')
    text = text.replace('"tide.csv"', f'{{file = "tide.csv", live = {live}}}')
    path.write_text(text)
    (tmp_path / "soil.tif").write_bytes((tmp_path / "dem.tif").read_bytes())
    (tmp_path / "tide.csv").write_text(f"0,0.5\n{ENDLESS},0.5\n")
    times = HALF * np.arange(3)
    rain = cube(times=times, time={"units": "s"}, bounds=[(at, at + HALF) for at in times])
    rain = rain.assign_coords(x=rain.x[0].item() + 200 * np.arange(5))
    rain = rain.assign_coords(y=rain.y[0].item() - 200 * np.arange(4))
    rain.to_netcdf(tmp_path / "rain.nc", engine="scipy")
    job = start_job(SELDOM_SAVED, *flood(path))
    wait_for(job, lambda: reached(tmp_path / "out") > 0, "a second row")
    stop(job)
    saved = job.status()["saved"]

    def is_resumed(statements):
        edited = text
        for file, statement in statements.items():
            edited = edited.replace(file, f"{file}, {statement}")
        path.write_text(edited)
        options = f"{SELDOM_SAVED} --accept-changed-inputs"
        again = start_job(options, *flood(path), directory=job.directory)
        wait_until(
            lambda: again.launcher.poll() is not None
            or again.status().get("superstep", 0) > saved + 20,
            "a refusal, or steps",
        )
        assert again.launcher.poll() is None or "changes no value" in again.stderr, again.stderr
        return again.launcher.poll() is None

    for file, statements in HARMFUL.items():
        for statement in statements:
            assert not is_resumed({file: statement}), statement
    assert is_resumed(IDLE)


def test_a_resume_takes_statements_about_levees_and_wind(tmp_path, start_job):
    path = scenario(tmp_path, "out", f"duration = {ENDLESS}", "1")
    (tmp_path / "tide.csv").write_text(f"0,0.5\n{ENDLESS},0.5\n")
    wind = cube(np.ones((3, 4, 5)), "m/s", HALF * np.arange(3), {"units": "s"})
    x, y = wind.x[0].item(), wind.y[0].item()
    wind = wind.assign_coords(x=x + 900 * np.arange(5), y=y - 900 * np.arange(4))
    wind.to_netcdf(tmp_path / "wind.nc", engine="scipy")
    line = f"LINESTRING ({x + 80} {y},{x + 80} {y - 90})"
    (tmp_path / "levee.csv").write_text(f'WKT,crest\n"{line}",30\n')
    text = path.read_text() + '\n[[levee]]\nfile = {file = "levee.csv"%s}\ncrest = "crest"\n'
    text += '[[wind]]\nnorth = 0\neast = {file = "wind.nc"%s}\n'
    path.write_text(text % ("", ""))
    job = start_job(SELDOM_SAVED, *flood(path))
    wait_for(job, lambda: reached(tmp_path / "out") > 0, "a second row")
    stop(job)
    saved = job.status()["saved"]

    def resume(*statements):
        path.write_text(text % statements)
        options = f"{SELDOM_SAVED} --accept-changed-inputs"
        return start_job(options, *flood(path), directory=job.directory)

    for harmful in (', unit = "ft"', ""), ("", ', time_unit = "min"'):
        assert "changes no value" in resume(*harmful).finish().stderr
    of_wind = ', time_unit = "s", spacing = "uneven", height = 10, standard_name = "eastward_wind"'
    resume(', unit = "m"', of_wind).wait_for_superstep(saved + 21)
