"""A forecast that an earlier release stopped goes on with the cuts that it began with."""

import shutil
from pathlib import Path

import pytest

from local_cluster import program

ARGUMENTS = ("--synthetic", "basin", "--cells", 72, "--steps", 9000, "--exchange-every", 12)


# Never make it again: users have saves just like it.
@pytest.mark.xfail(strict=True, reason="the flood's state has a new layout, and no migration yet")
def test_it_ends_with_that_release_s_digest(start_job, tmp_path):
    directory = shutil.copytree(Path(__file__).parent / "saved-after-0.1.0", tmp_path / "job")
    options = "--shape 4x2 --accept-changed-program"
    job = start_job(options, program("polder-flood"), *ARGUMENTS, directory=directory)
    assert job.finish().digest == "9558525edcdd4f68"
    assert job.status()["resumed_from"] == 179
