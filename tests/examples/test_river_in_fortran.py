"""examples/river.f90 prints what the C++ program does."""

import pytest

from languages.test_fortran import build, pytestmark  # noqa: F401
from river_model import river_lines
from scripted import PROTECTED, finish_through_a_crash


@pytest.fixture(scope="module")
def river(tmp_path_factory):
    return build(tmp_path_factory.mktemp("river"), "examples/river.f90")


@pytest.mark.parametrize("shape", ["1", "9x2"])
def test_on_any_shape(start_job, river, shape):
    result = start_job(f"--shape {shape} --protect off", river).finish()
    assert result.stdout.splitlines() == river_lines(8, 32, 10), result.stderr


def test_through_a_crash(start_job, river):
    result = finish_through_a_crash(start_job(PROTECTED, river))
    assert result.stdout.splitlines() == river_lines(8, 32, 10)
