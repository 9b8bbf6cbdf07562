"""The C interface. Its recovery is tested with the heat example."""

import pytest

from local_cluster import program

SHAPE = "--shape 2x2 --local 2 --protect off"


def test_every_call(start_job):
    job = start_job(SHAPE, program("c-tour"))
    result = job.finish()
    assert (result.status, result.stdout) == (0, "toured with 4\n")
    assert job.status()["progress"] == {"start": 1, "now": 3, "end": 4, "unit": "stops"}


@pytest.mark.parametrize(
    "misuse, message",
    [("range", "index [8] is out of range"), ("stale", "was used after its superstep's boundary")],
)
def test_a_misuse_ends_the_job(start_job, misuse, message):
    result = start_job(SHAPE, program("c-tour"), misuse).finish()
    assert result.status == 1
    assert message in result.stderr
