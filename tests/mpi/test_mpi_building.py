"""The wrappers, once they are installed and moved."""

from local_cluster import BUILD, ROOT, run
from mpi_programs import CALM, PROGRAMS, inside, needs_image

pytestmark = needs_image

PROJECT = f"""
cmake_minimum_required(VERSION 3.25)
project(model C CXX Fortran)
find_package(MPI 3 REQUIRED)
find_package(OpenMP REQUIRED)
add_executable(heat {ROOT}/examples/heat_mpi.f90)
target_link_libraries(heat MPI::MPI_Fortran)
add_executable(mixed {PROGRAMS}/libraries.cpp {PROGRAMS}/libraries.f90)
target_link_libraries(mixed MPI::MPI_C MPI::MPI_CXX OpenMP::OpenMP_CXX)
"""


def cmake(*words):
    result = run("cmake", *words)
    assert result.status == 0, result.stdout + result.stderr


def test_cmake_finds_them(start_job, tmp_path):
    for part in ("image", "mpi"):
        cmake("--install", BUILD / "src" / part, "--prefix", tmp_path / "first")
    prefix = (tmp_path / "first").rename(tmp_path / "moved here")
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    wrappers = {"C": "mpicc", "CXX": "mpicxx", "Fortran": "mpifort"}
    choices = [f"-DMPI_{key}_COMPILER={prefix}/bin/polder-{name}" for key, name in wrappers.items()]
    cmake("-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build", *choices)
    cmake("--build", tmp_path / "build")
    assert "rounds 2" in run(*inside(tmp_path, '"$@" <<< 1'), "build/mixed", 2).stdout
    together = start_job(f"--shape 3 --local 1 {CALM}", tmp_path / "build/heat").finish()
    assert together.stdout == run(tmp_path / "build/heat").stdout != ""
