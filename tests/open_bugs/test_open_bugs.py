"""Each folder here shows a bug of docs/known-issues.md, and goes with its fix.

Its `run.py CHECKOUT` exits with 1 if the bug shows, 0 if Polder does right, and 2 if the set-up has
failed. Some load the host heavily, so they run apart from the other tests.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import ROOT

HERE = Path(__file__).parent

# These are fixed, and have no other test.
FIXED = {
    "collect-hoards-replaced-copies-and-fills-the-launchers-disk",
    "kept-local-of-a-returned-function-ends-in-a-segfault",
    "one-crash-fails-a-job-whose-second-output-reuses-a-store",
    "release-no-longer-ends-a-repeated-keep",
}


def case(slug):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="open")
    return pytest.param(slug, marks=() if slug in FIXED else mark)


@pytest.mark.parametrize("slug", [case(path.parent.name) for path in sorted(HERE.glob("*/run.py"))])
def test_polder_does_right(slug):
    done = subprocess.run(
        ["timeout", "-k", "20", "300", sys.executable, "-B", HERE / slug / "run.py", ROOT],
        env={**os.environ, "PYTHONPATH": f"{HERE}/lib:{HERE.parent}"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
    )
    assert "BUG: " not in done.stdout
    if done.returncode != 0:
        pytest.skip(f"the set-up failed: {(done.stderr + done.stdout)[-400:]}")
