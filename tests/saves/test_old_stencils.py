"""A stencil that a release saved within an advance goes on by that release's schedule.

heat3d-of-X.tar.xz is what release X left of `example-heat3d 40 3000`, when it was stopped on six
machines. Never make one again: users have saves just like it.
"""

import shutil
from pathlib import Path

import pytest

from local_cluster import program

WHOLE_RUN = "digest 37c10f3cb63bc400"  # as 0.3.0 printed it


@pytest.mark.parametrize("machines", ["--local 6", "--local 6 --save-every job=1", "--local 1"])
@pytest.mark.parametrize("release, saved", [("0.3.0", 6), ("0.4.0", 63)])
def test_it_resumes_with_the_same_bits(start_job, tmp_path, release, saved, machines):
    shutil.unpack_archive(Path(__file__).parent / f"heat3d-of-{release}.tar.xz", tmp_path)
    job = start_job(
        f"--shape 2x3 --accept-changed-program {machines}",
        *(program("example-heat3d"), 40, 3000),
        directory=tmp_path / "job",
    )
    result = job.finish()
    assert result.status == 0, result.stderr
    assert job.status()["resumed_from"] == saved
    assert result.stdout.splitlines() == [WHOLE_RUN]
