"""Memory that a program has never set is the same in a replay, since it may be sent."""

from local_cluster import run
from mpi_programs import build, needs_image

pytestmark = needs_image


def test_no_clock_lingers_on_the_stack(tmp_path):
    ours = build(tmp_path, "polder-mpicc", "unused_memory.c")
    first, second = (run(ours).stdout.splitlines() for _ in range(2))
    assert len(first) == 1 and first == second
