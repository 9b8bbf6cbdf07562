"""A changed program may read what the one that took its save never did."""

import pytest

from local_cluster import program


@pytest.mark.parametrize("shape", ["2x2", "2x2x2"])
@pytest.mark.parametrize("rolls_back", [False, True])
def test_its_first_get_may_come_right_after_the_save(start_job, tmp_path, shape, rolls_back):
    job = start_job(f"--shape {shape}", program("blind-gauge"))
    job.wait_for_superstep(10)
    job.launcher.terminate()
    assert job.finish().status == 75
    (tmp_path / "evidence").mkdir()
    env = {"POLDER_CHECK_EVIDENCE": str(tmp_path / "evidence"), "POLDER_CHECK_ROLLBACK_GAP": "2"}
    flags = f"--shape {shape} --accept-changed-program"
    again = start_job(
        flags, program("gauge"), directory=job.directory, env=env if rolls_back else {}
    )
    assert again.finish().status == 0, again.stderr
