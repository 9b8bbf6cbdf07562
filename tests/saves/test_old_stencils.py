"""A stencil that a release saved within an advance goes on by that release's schedule.

heat3d-of-X.tar.xz is what release X left of `example-heat3d 40 3000`, when it was stopped on six
machines, or for 40150740 on 36, whose planners had two tiers. Never make one again:
users have saves just like it.
"""

import shutil
from pathlib import Path

import pytest

from local_cluster import program

WHOLE_RUN = "digest 37c10f3cb63bc400"  # as 0.3.0 printed it
MACHINES = ["--local 6", "--local 6 --save-every job=1", "--local 1"]
RESUMES = [
    *(("0.3.0", 6, f"--shape 2x3 {machines}") for machines in MACHINES),
    *(("0.4.0", 63, f"--shape 2x3 {machines}") for machines in MACHINES),
    *(("40150740", 63, f"--shape 6x6 --local {count} --dead-after 10") for count in (36, 18)),
]


@pytest.mark.parametrize("release, saved, options", RESUMES)
def test_it_resumes_with_the_same_bits(start_job, tmp_path, release, saved, options):
    shutil.unpack_archive(Path(__file__).parent / f"heat3d-of-{release}.tar.xz", tmp_path)
    job = start_job(
        f"{options} --accept-changed-program",
        *(program("example-heat3d"), 40, 3000),
        directory=tmp_path / "job",
    )
    result = job.finish()
    assert result.status == 0, result.stderr
    assert job.status()["resumed_from"] == saved
    assert result.stdout.splitlines() == [WHOLE_RUN]
