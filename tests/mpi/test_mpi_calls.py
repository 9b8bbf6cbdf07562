"""Each call gives what it gives under MPICH, and a misuse ends the job by name."""

import re

import pytest

from local_cluster import ROOT, program, run
from mpi_programs import CALM, PROGRAMS, build, build_both, files_in, inside, needs_image, run_mpich

pytestmark = needs_image


def compare_with_mpich(start_job, folder, programs, shape, ranks, *arguments):
    ours, theirs = programs
    options = f"--shape {shape} --local 1 {CALM}"
    result = start_job(options, ours, *arguments, prefix=inside(folder / "ours")).finish()
    assert result.status == 0, result.stderr
    run_mpich(folder / "theirs", ranks, theirs, *arguments)
    assert len(files_in(folder / "ours")) == ranks
    assert files_in(folder / "ours") == files_in(folder / "theirs")


def test_the_comparison_makes_every_call():
    header = (ROOT / "src/mpi/include/mpi.h").read_text()
    declared = set(re.findall(r"^(?:int|double) (MPI_\w+)\(", header, re.M))
    assert declared - {"MPI_Abort"} == set(
        re.findall(r"(MPI_\w+)\(", (PROGRAMS / "calls.c").read_text())
    )


@pytest.mark.parametrize("shape, ranks", [("1", 1), ("7", 7), ("3x11", 33)])
def test_calls_in_c(start_job, tmp_path, shape, ranks):
    programs = build_both(tmp_path, "mpicc", "calls.c")
    compare_with_mpich(start_job, tmp_path, programs, shape, ranks, *["threads"] * (ranks == 7))


@pytest.mark.parametrize("option", ["-DBY_MODULE", "-DBY_HEADER"])
def test_calls_in_fortran(start_job, tmp_path, option):
    programs = build_both(tmp_path, "mpifort", "bindings.F90", option, "-fallow-argument-mismatch")
    compare_with_mpich(start_job, tmp_path, programs, "3", 3)


def test_bsplib_in_fortran(start_job, tmp_path):
    ours = build(tmp_path, "polder-mpifort", "bsplib.f90")
    result = start_job(f"--shape 2 --local 1 {CALM}", ours).finish()
    assert result.stdout == "1 0 0 10 10 1 7 1\n0 1 10 0 0 1 7 0\n"


@pytest.fixture(scope="module")
def misuse(tmp_path_factory):
    return build(tmp_path_factory.mktemp("misuse"), "polder-mpicc", "misuse.c", "-no-pie")


@pytest.mark.parametrize(
    "what, message",
    [
        ("socket", "the system call socket()"),
        ("alarm", "the system call alarm()"),
        ("fork", "starts a process"),
        ("device", "opens /dev/full"),
        ("mapping", "maps map with MAP_SHARED"),
        ("thread", "thread 1 of the program keeps running"),
        ("deadlock", "deadlock: MPI_"),
        ("short", "MPI_Recv: a message of 8 bytes does not fit its buffer of 4"),
        ("rank", "MPI_Send: a communicator of 2 has no rank 2"),
        ("handle", "is no communicator"),
        ("give-up", "MPI_Abort: the program gave up with the code 5"),
        ("exit", "exited with status 3"),
        ("late-exit", "exited with status 1"),
        ("abort", 'raised the signal "Aborted"'),
        ("crash", "misuse-polder-mpicc+0x4"),
    ],
)
def test_a_failure_has_a_name(start_job, tmp_path, misuse, what, message):
    options = f"--shape 2 --local 1 --save-every job=1 {CALM}"
    result = start_job(options, misuse, what, prefix=inside(tmp_path)).finish()
    assert result.status == 1
    assert message in result.stderr
    if what in ("give-up", "exit", "late-exit", "abort"):
        # Another rank's last line. It also shows that the image would suit a lesser processor.
        assert result.stdout == "AVX-512 0\n"


@pytest.mark.parametrize(
    "wrapper, name, source",
    [
        ("mpicc", "a.c", "#include <mpi.h>\nint main() { MPI_Win_fence(0, MPI_WIN_NULL); }"),
        ("mpicxx", "a.cpp", "#include <mpi.h>\nint main() { MPI_Win_fence(0, MPI_WIN_NULL); }"),
        ("mpifort", "a.f", "      include 'mpif.h'\n      call MPI_Win_fence(0, 0, i)\n      end"),
    ],
)
def test_an_unsupported_call_fails_at_the_link(tmp_path, wrapper, name, source):
    (tmp_path / name).write_text(source + "\n")
    result = run(program(f"polder-{wrapper}"), tmp_path / name, "-o", tmp_path / "a")
    assert result.status != 0
    assert "undefined reference to `mpi_win_fence" in result.stderr.lower()
