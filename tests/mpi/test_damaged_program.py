"""The loader of images trusts no size in a program's file."""

from pathlib import Path

from local_cluster import BUILD, run
from mpi_programs import needs_image

pytestmark = needs_image


def test_a_program_that_is_cut_short_is_refused(tmp_path):
    whole = Path("/bin/true").read_bytes()
    (tmp_path / "half").write_bytes(whole[: len(whole) // 2])
    result = run(BUILD / "lib/polder/polder-image", tmp_path / "half", "half")
    assert result.status == 1 and "half is cut short" in result.stderr, result
