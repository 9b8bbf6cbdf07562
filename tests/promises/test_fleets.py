"""The campaign's operator must not take a stop that reached nobody for done."""

import os
import subprocess
from unittest.mock import Mock

import pytest

from promises.fleets import LocalFleet
from promises.history import Fault


@pytest.fixture
def fleet(tmp_path):
    polder = tmp_path / "polder"
    polder.write_text(f'#!/bin/sh\necho "$2" >> {tmp_path}/asked\nexit {os.EX_UNAVAILABLE}\n')
    polder.chmod(0o755)
    fleet = LocalFleet(Mock(programs=tmp_path, spares=0), tmp_path, 2, [])
    fleet.recordings = {n: Mock(directory=n, process=Mock(poll=lambda: None)) for n in "ab"}
    return fleet


def test_a_stop_that_no_machine_takes_is_an_error(fleet, tmp_path):
    with pytest.raises(RuntimeError, match="no machine"):
        fleet.stop([Fault("cut", "a", 1.0)])
    assert (tmp_path / "asked").read_text().split() == ["--dir=a", "--dir=b"]


@pytest.mark.parametrize(
    ("fault", "asked"),
    [
        (Fault("pause", "a", 1.0), "a"),
        (Fault("cut", "a", -1.0), "a"),
        (Fault("slow", "a", 1.0), "ab"),
    ],
    ids=["no cut", "a cut in an earlier run", "another machine's swap"],
)
def test_a_machine_that_had_no_cause_to_miss_the_job_is_an_error(fleet, tmp_path, fault, asked):
    with pytest.raises(subprocess.CalledProcessError):
        fleet.stop([fault])
    assert (tmp_path / "asked").read_text().split() == [f"--dir={name}" for name in asked]
