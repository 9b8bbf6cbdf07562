"""The Fortran module for Polder's own arrays and loops."""

import numpy as np
import pytest

from local_cluster import BUILD, ROOT, SANITIZER, run
from mpi_programs import CALM, through_faults

pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build of the library")


def build(folder, source):
    sources = [ROOT / "include/polder/polder.f90", ROOT / source]
    library = [f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lpolder"]
    done = run(
        "gfortran", "-O2", "-fcheck=all", "-J", folder, *sources, *library, "-o", folder / "a"
    )
    assert done.status == 0, done.stderr
    return folder / "a"


@pytest.fixture(scope="module")
def tour(tmp_path_factory):
    return build(tmp_path_factory.mktemp("tour"), "tests/languages/tour.f90")


def test_every_procedure_through_faults(start_job, tmp_path, tour):
    assert through_faults(start_job, tmp_path / "home", tour) == "all is well\n"


@pytest.mark.parametrize(
    "what, message",
    [
        ("kind", "integer(8) was given for integer(4)"),
        ("indices", "an argument has 1 elements in place of 2"),
        ("section", "polder_keep needs a contiguous variable"),
        ("exit", "must come after all loops"),
    ],
)
def test_a_misuse(tour, what, message):
    result = run(tour, what)
    assert result.status == 1
    assert message in result.stderr


@pytest.fixture(scope="module")
def arguments(tmp_path_factory):
    return build(tmp_path_factory.mktemp("arguments"), "tests/languages/arguments.f90")


@pytest.mark.parametrize("what, total", [("component", 3), ("empty", 0), ("sized", 6)])
def test_an_argument_is_summed_and_left_alone(arguments, what, total):
    assert run(arguments, what).stdout.split() == [str(total), "1000"] * 2


@pytest.mark.parametrize("what", ["unsized", "backward"])
def test_an_array_that_may_be_of_unknown_size_is_refused(arguments, what):
    result = run(arguments, what)
    assert result.status == 1 and "size is unknown" in result.stderr


def test_a_component_cannot_be_kept(arguments):
    assert "needs a contiguous variable" in run(arguments, "kept component").stderr


def test_the_example(start_job, tmp_path):
    plate = np.zeros((130, 130))
    for _ in range(500):
        near = plate[1:-1, 1:-1] + plate[:-2, 1:-1] + plate[2:, 1:-1]
        plate[1:-1, 1:-1] = (near + plate[1:-1, :-2] + plate[1:-1, 2:]) / 5
        hottest = plate.max()
        plate[64, 64] += 100
    job = start_job(f"--shape 2x3 --local 1 {CALM}", build(tmp_path, "examples/heat.f90"))
    assert float(job.finish().stdout.split()[1]) == hottest
