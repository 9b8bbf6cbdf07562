"""The campaign's operator must not take a stop that reached nobody for done."""

import os
from unittest.mock import Mock

import pytest

from promises.fleets import LocalFleet


def test_a_stop_that_no_machine_takes_is_an_error(tmp_path):
    polder = tmp_path / "polder"
    polder.write_text(f'#!/bin/sh\necho "$2" >> {tmp_path}/asked\nexit {os.EX_UNAVAILABLE}\n')
    polder.chmod(0o755)
    fleet = LocalFleet(Mock(programs=tmp_path, spares=0), tmp_path, 2, [])
    fleet.recordings = {n: Mock(directory=n, process=Mock(poll=lambda: None)) for n in "ab"}
    with pytest.raises(RuntimeError, match="no machine"):
        fleet.stop()
    assert (tmp_path / "asked").read_text().split() == ["--dir=a", "--dir=b"]
