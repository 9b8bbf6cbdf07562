"""An MPI job that release 0.4.0 left goes on, with its open files and its notes.

job-of-0.4.0.tar.xz has programs/veteran.c as that release built it. It was stopped, resumed, and
killed ten rounds later. The save holds the program's memory, and so the code of Debian's C library.
Never make it again: users have saves just like it.
"""

import shutil
from pathlib import Path

from local_cluster import program, wait_until
from mpi_programs import CALM, build, files_in, inside, needs_image, rounds_in, run_mpich

pytestmark = needs_image


def test_it_ends_as_under_mpich(start_job, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "job-of-0.4.0.tar.xz", tmp_path)
    home = tmp_path / "home"
    libraries = program("polder").parents[1] / "lib"

    def start(flags):
        return start_job(
            f"--shape 2 --local 1 {CALM} {flags}",
            *("../veteran", 0),
            prefix=inside(home),
            directory=tmp_path / "job",
            env={"LD_LIBRARY_PATH": str(libraries)},
        )

    goal = (home / "log").stat().st_size + 20
    job = start("--accept-changed-program")
    wait_until(lambda: (home / "log").stat().st_size > goal or job.launcher.poll(), "more rounds")
    job.launcher.terminate()
    assert job.finish().status == 75, job.stderr
    (tmp_path / "stop").touch()
    result = start("").finish()
    assert result.status == 0, result.stderr

    shutil.rmtree(*home.glob(".polder-undo-taken-*"))
    (tmp_path / "theirs").mkdir()
    shutil.copy(home / "input", tmp_path / "theirs")
    theirs = build(tmp_path, "mpicc.mpich", "veteran.c")
    run_mpich(tmp_path / "theirs", 2, theirs, rounds_in(result.stdout))
    assert files_in(home) == files_in(tmp_path / "theirs")
