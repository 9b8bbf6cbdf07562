"""Helps tests to run Python programs, and to kill a machine under any program."""

import sys
import textwrap

from local_cluster import BUILD, SANITIZER, wait_until

# NumPy's BLAS would start a thread for each core in each worker.
PYTHON_ENV = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
PROTECTED = "--shape 2x3 --local 6 --spares 1"


# A sanitizer must be loaded before the interpreter, and would report what it never frees.
PRELOAD = ["env", f"LD_PRELOAD={SANITIZER}:libstdc++.so.6", "LSAN_OPTIONS=detect_leaks=0"]
PYTHON = [*PRELOAD, sys.executable] if SANITIZER else [sys.executable]


def script(folder, body):
    """The command that runs `body` inside `with polder.Job() as job`."""
    path = folder / "program.py"
    head = "import numpy as np\nimport polder\nwith polder.Job() as job:\n"
    path.write_text(head + textwrap.indent(textwrap.dedent(body), "    "))
    return *PYTHON, path


def finish_through_a_crash(job):
    """Kills a machine of the second pod once the program has printed two lines."""
    wait_until(lambda: job.stdout.count("\n") >= 2 or job.launcher.poll() is not None, "output")
    with job.held():
        job.crash_in_pod(1)
    result = job.finish()
    assert result.status == 0, result.stderr
    assert job.status()["pods"][1]["rollbacks"] >= 1
    return result
