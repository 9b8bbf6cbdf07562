"""A forecast that release 0.1.0 stopped goes on with the cuts that it began with."""

import shutil
from pathlib import Path

from local_cluster import program

# Never make this again: users have saves just like it. Today's plan would cut it differently.
SAVE = Path(__file__).parent / "saved-by-0.1.0"
ARGUMENTS = ("--synthetic", "basin", "--cells", 72, "--steps", 9000, "--exchange-every", 12)


def test_it_ends_with_that_release_s_digest(start_job, tmp_path):
    directory = shutil.copytree(SAVE, tmp_path / "job")
    options = "--shape 4x2 --accept-changed-program"
    job = start_job(options, program("polder-flood"), *ARGUMENTS, directory=directory)
    assert job.finish().digest == "9558525edcdd4f68"
    assert job.status()["resumed_from"] == 384
