"""Simulated schedules that show an open bug."""

import pytest

from local_cluster import program, run


@pytest.mark.xfail(strict=True, reason="hung-disk-and-two-losses-take-most-voters")
def test_a_protected_pod_survives_a_loss_while_a_disk_hangs():
    assert run(program("polder-sim"), "--seed", 9550).status == 0
