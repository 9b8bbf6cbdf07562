"""A step that ran ahead of an update counts for nothing, even if it was unstable."""

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, write_raster
from local_cluster import program, run

REVIEW = 1024  # steps of a second, after which the first update is taken
END = REVIEW + 200


def forecast(folder, surge, is_withdrawn):
    """A surge begins at the first review. The record says which updates come, and when."""
    ground = np.ones((48, 768))
    ground[:, 384:] = -2  # the machines that have the dry half wait for the others
    write_raster(folder / "dem.tif", ground)
    (folder / "s.toml").write_text(
        f"""
        terrain = "dem.tif"
        manning = 0.04
        initial_level = 0
        time_step = 1
        duration = {END}
        [[inflow]]
        x = {WEST + 200}
        y = {NORTH - 200}
        discharge = {{file = "river.csv", live = true}}
        """
    )
    rows = [(0, 0, 0.1), (0, REVIEW, 0.1), (0, REVIEW + 1, surge), (0, END, surge)]
    rows += [(REVIEW, REVIEW, 0.1), (REVIEW, END, 0.1)] * is_withdrawn
    (folder / "record.csv").write_text(
        f"taken_at,series,time,value,name\n0,0,0,{END},duration\n"
        + "".join(f"{taken},1,{time},{value},river.csv\n" for taken, time, value in rows)
    )
    return folder / "s.toml", "--repeat", folder / "record.csv", "--out", folder / "out"


OPTIONS = "--shape 2x2 --local 4 --protect off"


@pytest.mark.parametrize("surge", [9000, 1e12])
def test_a_surge_that_the_next_update_removes_fails_nothing(tmp_path, start_job, surge):
    arguments = forecast(tmp_path, surge, is_withdrawn=True)
    result = start_job(OPTIONS, program("polder-flood"), *arguments).finish()
    assert result.status == 0, result.stderr
    assert result.digest == run(program("polder-flood-serial"), *arguments).digest


@pytest.mark.parametrize("surge, refusal", [(9000, "is unstable at"), (1e12, "cannot enter")])
def test_a_surge_that_stays_is_refused(tmp_path, start_job, surge, refusal):
    arguments = forecast(tmp_path, surge, is_withdrawn=False)
    result = start_job("--shape 4 --local 4", program("polder-flood"), *arguments).finish()
    assert result.status == 1 and refusal in result.stderr
