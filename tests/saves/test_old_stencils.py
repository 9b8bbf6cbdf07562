"""A stencil that 0.3.0 saved within an advance goes on by that release's schedule.

heat3d-of-0.3.0.tar.xz is what that release left of `example-heat3d 40 3000`, when it was stopped on
six machines. Never make it again: users have saves just like it.
"""

import shutil
from pathlib import Path

import pytest

from local_cluster import program

WHOLE_RUN = "digest 37c10f3cb63bc400"  # as 0.3.0 printed it


@pytest.mark.parametrize("machines", ["--local 6", "--local 6 --save-every job=1", "--local 1"])
def test_it_resumes_with_the_same_bits(start_job, tmp_path, machines):
    shutil.unpack_archive(Path(__file__).parent / "heat3d-of-0.3.0.tar.xz", tmp_path)
    job = start_job(
        f"--shape 2x3 --accept-changed-program {machines}",
        *(program("example-heat3d"), 40, 3000),
        directory=tmp_path / "job",
    )
    result = job.finish()
    assert result.status == 0, result.stderr
    assert job.status()["resumed_from"] == 6
    assert result.stdout.splitlines() == [WHOLE_RUN]
