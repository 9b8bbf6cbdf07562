"""An MPI job that release 0.4.0 left goes on, with its open files and its notes.

A save holds the code of the C library, so none is kept here. Name a build of that release in
$POLDER_OLD_BUILD, and the test makes one.
"""

import os
import shutil
from pathlib import Path

import pytest

from local_cluster import program, wait_until
from mpi_programs import CALM, build, files_in, inside, needs_image, rounds_in, run_mpich

pytestmark = needs_image


@pytest.mark.skipif("POLDER_OLD_BUILD" not in os.environ, reason="needs a build of release 0.4.0")
def test_it_ends_as_under_mpich(start_job, tmp_path):
    old, new = Path(os.environ["POLDER_OLD_BUILD"]).resolve(), program("polder").parents[1]
    words = f"-I{old}/include/polder-mpi", f"-L{old}/lib", "-lpolder-mpi"
    veteran = build(tmp_path, "gcc", "veteran.c", *words)
    home = tmp_path / "home"
    home.mkdir()
    (home / "input").write_text("".join(map(str, range(10000))))
    (home / "log").touch()

    def start(release, flags=""):
        return start_job(
            f"--shape 2 --local 1 --save-every job=1000000 {CALM} {flags}",
            *(veteran, 0),
            prefix=inside(home, f'shift; exec "{release}/bin/polder" "$@"'),
            directory=tmp_path / "job",
            env={"LD_LIBRARY_PATH": str(release / "lib"), "STOP_FILE": str(tmp_path / "stop")},
        )

    def go_on(release, flags=""):
        goal = (home / "log").stat().st_size + 50
        job = start(release, flags)
        wait_until(lambda: (home / "log").stat().st_size > goal or job.launcher.poll(), "rounds")
        return job

    def stop(job):
        job.launcher.terminate()
        assert job.finish().status == 75, job.stderr

    stop(go_on(old))
    go_on(old).kill()
    stop(go_on(new, "--accept-changed-program"))
    (tmp_path / "stop").touch()
    result = start(new).finish()
    assert result.status == 0, result.stderr

    shutil.rmtree(*home.glob(".polder-undo-taken-*"))
    (tmp_path / "theirs").mkdir()
    shutil.copy(home / "input", tmp_path / "theirs")
    theirs = build(tmp_path, "mpicc.mpich", "veteran.c")
    run_mpich(tmp_path / "theirs", 2, theirs, rounds_in(result.stdout))
    assert files_in(home) == files_in(tmp_path / "theirs")
