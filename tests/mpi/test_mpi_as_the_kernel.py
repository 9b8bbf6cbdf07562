"""An MPI program's calls on files give the kernel's results, for an ordinary user."""

import os

import pytest

from local_cluster import run
from mpi_programs import (
    CALM,
    build_both,
    files_in,
    inside,
    needs_image,
    rounds_in,
    run_mpich,
    through_faults,
)

pytestmark = needs_image

# Without its capabilities, root is bound by modes as any owner is.
ORDINARY = ["setpriv", "--bounding-set", "-all", "--inh-caps", "-all"] if os.geteuid() == 0 else []

HABITS = """argument_is_updated argument_is_removed another_rank_renames names_go
    a_command_takes_the_log two_spellings folders modes mappings bytes_on_output""".split()


@pytest.fixture(scope="module", autouse=True)
def can_be_ordinary():
    if run(*ORDINARY, "true").status != 0:
        pytest.skip("needs to give up root's rights")


@pytest.fixture(scope="module")
def habits(tmp_path_factory):
    return build_both(tmp_path_factory.mktemp("habits"), "mpicxx", "habits.cpp")


@pytest.mark.parametrize("case", HABITS)
def test_a_habit(start_job, tmp_path, habits, case):
    ours, theirs = habits
    prefix = inside(tmp_path / "ours") + ORDINARY
    for side in "ours", "theirs":
        (tmp_path / side).mkdir(exist_ok=True)
        (tmp_path / side / "input").write_text("a")
    result = start_job(f"--shape 2 --local 1 {CALM}", ours, case, "input", prefix=prefix).finish()
    assert result.status == 0, result.stderr
    assert result.stdout == run_mpich(tmp_path / "theirs", 2, *ORDINARY, theirs, case)
    assert files_in(tmp_path / "ours") == files_in(tmp_path / "theirs")


@pytest.mark.parametrize("ranks, seed", [(1, 100), (3, 200)])
def test_random_calls(start_job, tmp_path, ranks, seed):
    """$POLDER_FILE_SEEDS asks for more seeds."""
    seeds = os.environ.get("POLDER_FILE_SEEDS", 16)
    ours, theirs = build_both(tmp_path, "mpicc", "file_calls.c")
    prefix = inside(tmp_path / "ours") + ORDINARY
    job = start_job(f"--shape {ranks} --local 1 {CALM}", ours, seeds, seed, prefix=prefix)
    result = job.finish(10 * int(seeds))
    assert result.status == 0, result.stderr
    expected = run_mpich(tmp_path / "theirs", ranks, *ORDINARY, theirs, seeds, seed)
    assert result.stdout.splitlines() == expected.splitlines()


def test_random_calls_through_faults(start_job, tmp_path):
    ours, theirs = build_both(tmp_path, "mpicc", "file_calls.c")
    script = f'exec {" ".join(ORDINARY)} "$@"'
    output = through_faults(start_job, tmp_path / "ours", ours, 0, 300, script=script)
    expected = run_mpich(tmp_path / "theirs", 6, *ORDINARY, theirs, rounds_in(output), 300)
    assert output.splitlines() == expected.splitlines()
