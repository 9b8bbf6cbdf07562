"""A wrapper takes the agent's library out of LD_PRELOAD before it starts the worker."""

import sys

import pytest

import scripted
from faults.mixer import name_last_epoch
from faults.test_shared_files import folder  # noqa: F401
from faults.test_static_tools import crash_at_the_gate
from local_cluster import SANITIZER, program

OTHER = f"{SANITIZER}:libstdc++.so.6" if SANITIZER else "libm.so.6"
SET = f"import os, sys; os.environ['LD_PRELOAD'] = '{OTHER}'; "
SPAWN = "sys.exit(os.waitpid(os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ), 0)[1] > 0)"
WRAPPERS = {
    "replaced": ["env", f"LD_PRELOAD={OTHER}"],
    "emptied": ["env", "LD_PRELOAD="],
    "removed": ["env", "-u", "LD_PRELOAD"],
    "in a shell's child": ["sh", "-c", f'LD_PRELOAD={OTHER} "$@"; exit $?', "sh"],
    "spawned": [sys.executable, "-c", SET + SPAWN],
}


@pytest.mark.parametrize("kind", WRAPPERS)
def test_the_worker_is_heard_all_the_same(folder, monkeypatch, kind):  # noqa: F811
    monkeypatch.setattr(scripted, "PYTHON", [*WRAPPERS[kind], *scripted.PYTHON])
    body = f"""
        assert {kind in ("emptied", "removed")} or os.environ["LD_PRELOAD"].startswith("{OTHER}")
        for step in job.supersteps(7):
            if job.rank == 3:
                write("log", str(step.number), "a")
            if step.number == 6:
                gate("go")
    """
    folder.start(body, save_every=4)
    assert crash_at_the_gate(folder, saved=4) == {"log": "0123456"}


@pytest.mark.parametrize(
    "wrapper",
    [
        # The C library's system() starts the shell by a call that no library can replace.
        [sys.executable, "-c", SET + "sys.exit(os.system(' '.join(sys.argv[1:])) > 0)"],
        ["env", "-u", "POLDER_INPUTS"],
    ],
    ids=["system", "no socket"],
)
def test_a_worker_that_stays_unheard_is_refused(start_job, tmp_path, wrapper):
    name_last_epoch(tmp_path, 1)
    result = start_job("--shape 2", *wrapper, program("mixer"), tmp_path).finish()
    assert result.status == 1 and result.stdout == ""
    assert "a wrapper must add to LD_PRELOAD" in result.stderr
