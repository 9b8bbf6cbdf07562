"""What docs/debugging.md promises."""

import re
import time

import pytest

from local_cluster import SANITIZER, program, run, wait_until
from scripted import PYTHON_ENV, script

pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="a sanitizer takes the signals itself")

THREE = "--shape 3 --local 3"
WRAPPER = "sh", "-c", '"$@"; exit $?', "-"


def stack(job, rank):
    return run(program("polder"), "stack", rank, "--dir", job.directory)


def await_waiting(job, gate):
    """Returns the process id of rank 1."""
    path = gate.with_suffix(".pid")
    wait_until(lambda: path.exists() and path.read_text().endswith("\n"), "rank 1 to wait")
    job.wait_for(lambda status: sum(len(one["workers"]) for one in status["machines"]) == 3)
    return path.read_text().strip()


def check_finish(job, gate):
    gate.touch()
    result = job.finish()
    assert (result.status, result.stdout) == (0, "done\n"), result.stderr


@pytest.mark.parametrize(
    ("options", "mistake", "function"),
    [(THREE, "crashes", "read_the_gauge"), ("--shape 3", "overflows", "follow_the_river")],
)
def test_a_crash_prints_its_stack(start_job, options, mistake, function):
    result = start_job(options, program("bungler"), mistake).finish()
    assert result.status == 1 and "SIGSEGV" in result.stderr.splitlines()[-1]
    assert re.search(rf"rank 1\]   #0 {function}\S*.* at \S+bungler.cpp:\d+\n", result.stderr)


def test_workers_that_all_crash_print_a_stack_before_the_job_ends(start_job):
    result = start_job("--shape 4 --protect off", program("bungler"), "all crash").finish()
    assert result.status == 1 and result.stderr.count("#0 read_the_gauge") == 1, result.stderr


def test_a_hang_prints_its_stack(start_job, tmp_path):
    gate = tmp_path / "gate"
    job = start_job(f"{THREE} --hung-after 4", program("bungler"), "waits", gate)
    wait_until(lambda: re.search(r"rank 1\]   #\d+ wait_at_the_gate", job.stderr), "the stack")
    wait_until(lambda: "kept the others waiting" in job.stderr, "the verdict")
    check_finish(job, gate)


def test_the_command_shows_a_stack_and_changes_nothing(start_job, tmp_path):
    gate = tmp_path / "gate"
    job = start_job(THREE, *WRAPPER, program("bungler"), "waits", gate)
    await_waiting(job, gate)
    waiting, other, missing = (stack(job, rank) for rank in (1, 0, 3))
    assert waiting.status == 0 and "wait_at_the_gate" in waiting.stdout
    assert other.status == 0 and "main" in other.stdout and "wait_at_the" not in other.stdout
    assert missing.status == 2 and "no rank 3" in missing.stderr
    check_finish(job, gate)
    assert job.status()["pods"][0]["rollbacks"] == 0 and "stack" not in job.stderr
    assert stack(job, 1).status == 2


def test_a_python_program_shows_its_own_calls(start_job, tmp_path):
    body = """
        import os, sys, time
        def wait_at_the_gate():
            with open(sys.argv[1] + ".pid", "w") as file:
                print(os.getpid(), file=file)
            while not os.path.exists(sys.argv[1]):
                time.sleep(0.01)
        for step in job.once():
            if job.rank == 1:
                wait_at_the_gate()
                step.print("done")
    """
    gate = tmp_path / "gate"
    job = start_job(THREE, *script(tmp_path, body), gate, env=PYTHON_ENV)
    await_waiting(job, gate)
    assert re.search(r'program.py", line \d+ in wait_at_the_gate', stack(job, 1).stdout)
    check_finish(job, gate)


def test_a_worker_in_a_debugger_is_not_ended(start_job, tmp_path):
    gate, loaded, ready = (tmp_path / name for name in ("gate", "loaded", "ready"))
    orders = "break main", "run", "break wait_at_the_gate", f"shell touch {loaded}", "continue"
    orders += f"shell touch {ready}; until [ -e {gate} ]; do sleep 0.1; done", "continue"
    debugger = "gdb -q -nx -batch " + " ".join(f"-ex '{order}'" for order in orders)
    # Nobody waits for rank 1 while gdb loads it.
    wrapper = f'[ $POLDER_RANK = 1 ] && exec {debugger} --args "$@" >/dev/null; '
    wrapper += f'until [ -e {loaded} ]; do sleep 0.1; done; exec "$@"'
    command = "sh", "-c", wrapper, "-", program("bungler"), "waits", gate
    job = start_job(f"{THREE} --spares 1 --hung-after 6", *command)
    wait_until(ready.exists, "the breakpoint")
    time.sleep(9)
    check_finish(job, gate)
    assert job.status()["pods"][0]["rollbacks"] == 0, job.stderr


@pytest.mark.parametrize("mistake", ["overruns", "none"])
def test_the_sanitizer_sees_a_write_beyond_a_row(start_job, mistake):
    options = f"{THREE} --save-every job=1"
    result = start_job(options, program("sanitized_bungler"), mistake).finish()
    assert result.status == (mistake == "overruns"), result.stderr
    report = r"WRITE of size 4.*\n.*#0 .* in fill_a_row"
    assert bool(re.search(report, result.stderr)) == (mistake == "overruns")
