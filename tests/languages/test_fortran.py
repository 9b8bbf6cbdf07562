"""The Fortran module for Polder's own arrays and loops."""

import shutil

import numpy as np
import pytest

from local_cluster import BUILD, ROOT, SANITIZER, program, run
from mpi_programs import CALM, through_faults

pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build of the library")


def build(folder, source, *options):
    sources = [ROOT / "include/polder/polder.f90", ROOT / source]
    library = [f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lpolder"]
    done = run(
        "gfortran",
        "-O2",
        "-fcheck=all",
        *options,
        "-J",
        folder,
        *sources,
        *library,
        "-o",
        folder / "a",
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


@pytest.mark.parametrize(
    "what, total",
    [
        ("component", 3),
        ("empty", 0),
        ("sized", 6),
        ("backward", 0),
        ("none allocated", 0),
        ("picked", 4),
        ("one component", 1),
    ],
)
def test_an_argument_is_summed_and_left_alone(arguments, what, total):
    assert run(arguments, what).stdout.split() == [str(total), "1000"] * 2


@pytest.mark.parametrize("bounds", ["*", "0:*"])
def test_an_array_of_unknown_size_does_not_compile(tmp_path, bounds):
    source = (ROOT / "tests/languages/arguments.f90").read_text()
    source = source.replace("v(*)", f"v({bounds})").replace("v(1:n)", "v")
    (tmp_path / "unsized.f90").write_text(source)
    with pytest.raises(AssertionError, match="no specific subroutine for the generic .polder_red"):
        build(tmp_path, tmp_path / "unsized.f90")


def check(*command):
    return run(program("polder"), "check", "--shape", "1", "--rollbacks", "6", "--", *command)


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    return build(tmp_path_factory.mktemp("kept"), "tests/languages/kept.f90")


def test_each_kind_of_kept_variable_comes_through_rollbacks(kept):
    last = "6 6 6 6 12 24 36 48 60 6 1 12 1 18 1 abc 2 4 6 8 10 12 1 -12 26 24 ab"
    assert run(kept).stdout.splitlines()[-1].split() == last.split()
    result = check(kept)
    assert result.status == 0, result


@pytest.mark.parametrize(
    "what, remedy",
    [("type", "Keep each component"), ("section", "Keep the whole array")]
    + [("heap", "add its type to the interface"), ("empty", "add its type to the interface")]
    + [("unallocated", "allocate this array before"), ("mold", "the second argument")],
)
def test_what_cannot_be_kept_is_refused_at_once(kept, what, remedy):
    result = run(kept, what)
    assert (result.status, result.stdout) == (1, "") and remedy in result.stderr


def test_cells_that_move_to_a_name_that_is_not_kept_are_kept(kept):
    assert check(kept, "moved").status == 0


@pytest.fixture(scope="module")
def moving(tmp_path_factory):
    return build(tmp_path_factory.mktemp("moving"), "tests/languages/moving.f90", "-fopenmp")


@pytest.mark.parametrize("what", ["scalar", "strays grown"])
def test_a_move_that_no_rollback_could_repeat_fails_a_calm_run(moving, what):
    result = run(moving, what)
    assert result.status == 1 and "polder_keep" in result.stderr, result


@pytest.mark.parametrize(
    "what",
    ["same size", "same place", "kept again", "released", "swapped between loops", "pointed at"]
    + ["four dimensions", "strays beside own", "strays come back", "scratch", "also as cells"]
    + ["pointed at by a module", "grown", "shrunk", "swapped", "replaced", "by a thread", "local"]
    + ["text", "between loops", "another is kept", "both anew", "empty at first", "locals swapped"],
)
def test_a_harmless_move_comes_through_rollbacks(moving, what):
    result = check(moving, what)
    assert result.status == 0, result


@pytest.mark.parametrize("kind", ["type(particle)", "character(3)", "character(:)", "integer(1)"])
def test_an_allocatable_that_would_lose_its_name_does_not_compile(tmp_path, kind):
    (tmp_path / "lost.f90").write_text(
        f"""use polder
        type particle; integer :: x; end type
        {kind}, allocatable, target :: cloud(:)
        call polder_keep(cloud)
        end"""
    )
    with pytest.raises(AssertionError, match="no specific subroutine for the generic .polder_keep"):
        build(tmp_path, tmp_path / "lost.f90")


def test_check_finds_a_variable_that_is_lost_between_two_loops(tmp_path):
    result = check(build(tmp_path, "tests/languages/phases.f90"), "100")
    assert result.status == 1 and "hidden state" in result.stdout, result


def test_a_job_that_0_4_0_stopped_resumes_with_this_module(start_job, tmp_path):
    directory = shutil.copytree(ROOT / "tests/languages/fortran-0.4.0", tmp_path / "job")
    build(tmp_path, shutil.move(directory / "tally.f90", tmp_path))
    options, prefix = "--shape 1 --accept-changed-program", ["env", "-C", tmp_path]
    job = start_job(options, "./a", directory=directory, prefix=prefix)
    result = job.finish()
    assert result.stdout == "2 4 1004 2008 3012 4016 5020 6024 7028\n", result.stderr
    assert [each["superstep"] for each in job.events() if each["kind"] == "plan"] == [317]


def test_a_save_of_0_4_0_fits_an_allocatable_that_is_also_kept_as_cells(start_job, tmp_path):
    """In 0.4.0 the second keep replaced the first, so the save is the same."""
    directory = shutil.copytree(ROOT / "tests/languages/fortran-0.4.0", tmp_path / "job")
    source = (directory / "tally.f90").rename(tmp_path / "tally.f90")
    once = "call polder_keep(levels)"
    source.write_text(source.read_text().replace(once, f"{once}; call polder_keep(levels(1:3))"))
    build(tmp_path, source)
    options, prefix = "--shape 1 --accept-changed-program", ["env", "-C", tmp_path]
    result = start_job(options, "./a", directory=directory, prefix=prefix).finish()
    assert result.status == 0, result.stderr


def test_an_older_save_of_an_allocatable_of_a_derived_type_needs_consent(start_job, tmp_path):
    """It holds the array as plain cells, which cannot show a swap."""
    shutil.unpack_archive(ROOT / "tests/languages/herd-of-40150740.tar.xz", tmp_path)
    build(tmp_path, tmp_path / "herd.F90")

    def resume(consent=""):
        options, prefix = f"--shape 1 --accept-changed-program {consent}", ["env", "-C", tmp_path]
        return start_job(options, "./a", directory=tmp_path / "job", prefix=prefix).finish()

    result = resume()
    assert result.status == 1 and "swapped a kept allocatable" in result.stderr, result
    assert resume("--accept-incomplete-save").stdout == "1000 1000 2000 3000 bca\n"


def test_the_example(start_job, tmp_path):
    plate = np.zeros((130, 130))
    for _ in range(500):
        near = plate[1:-1, 1:-1] + plate[:-2, 1:-1] + plate[2:, 1:-1]
        plate[1:-1, 1:-1] = (near + plate[1:-1, :-2] + plate[1:-1, 2:]) / 5
        hottest = plate.max()
        plate[64, 64] += 100
    job = start_job(f"--shape 2x3 --local 1 {CALM}", build(tmp_path, "examples/heat.f90"))
    assert float(job.finish().stdout.split()[1]) == hottest


@pytest.mark.parametrize("wraps", [False, True])
def test_every_call_of_a_stencil(start_job, tmp_path, wraps):
    built = build(tmp_path, "tests/languages/stencil.f90")
    result = start_job("--shape 2x3 --local 2 --protect off", built, *["wraps"] * wraps).finish()
    cells = np.arange(2000).reshape(40, 50)
    for _ in range(3):
        above = np.pad(cells, [(1, 0), (0, 0)], "wrap" if wraps else "constant")[:-1]
        cells = above + np.append(np.arange(1, 50), -7)
    lines = [f"3 visits, sum {cells.ravel() @ np.arange(2000)}"] + ["heard 3"] * (not wraps)
    assert sorted(result.stdout.splitlines()) == lines, result.stderr


def test_a_stencil_has_the_bits_of_cpp_through_a_crash(start_job, tmp_path):
    built = build(tmp_path, "tests/languages/heat3d.f90", "-ffp-contract=off")
    job = start_job("--shape 2x3 --local 6 --spares 1 --save-every job=20", built, 40, 4000)
    job.wait_for_superstep(5)
    with job.held():
        job.crash_in_pod(1)
    assert job.finish().digest.lower() == run(program("example-heat3d"), 40, 4000).digest
    assert any(event["kind"] == "replayed" for event in job.events())
