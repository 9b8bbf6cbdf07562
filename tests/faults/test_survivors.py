"""In a stencil, only the workers of a lost machine start again."""

import numpy as np
import pytest

from local_cluster import wait_until
from scripted import PYTHON_ENV, script

# Each worker notes its starts. It stands in its second advance while there is a file `gate`.
PROGRAM = """
    import os, time
    open(f"started-{{job.rank}}-{{os.getpid()}}", "w").close()
    grid = polder.Stencil(job, "grid", (60, 60), 1, exchange_every=2, access=polder.Access.{access})
    cells, total = grid.field(np.int64), job.state("total", np.int64)

    def kernel(part, is_second=False):
        while is_second and part.step >= 10 and os.path.exists("gate"):
            open(f"arrived-{{job.rank}}", "w").close()
            time.sleep(0.01)
        now = part.read(cells)
        part.write(cells)[...] = (now[:-2, 1:-1] + 2 * now[1:-1, 2:] + part.step + 1) % 1009

    grid.advance(20, kernel)
    for step in job.supersteps({collectives}):
        step.sum(total, 1)
    grid.advance(20, lambda part: kernel(part, True))
    for step in job.once():
        step.sum(total, grid.own(step).read(cells).sum())
    if job.rank == 0:
        job.print(job.get(total))
"""


def serial_total():
    cells = np.zeros((60, 60), np.int64)
    for step in range(40):
        now = np.pad(cells, 1)
        cells = (now[:-2, 1:-1] + 2 * now[1:-1, 2:] + step % 20 + 1) % 1009
    return cells.sum()


# With open fields, each advance begins with a boundary of all workers.
@pytest.mark.parametrize(
    "access, collectives, restarts", [("CLOSED", 0, 1), ("CLOSED", 1, 3), ("OPEN", 0, 3)]
)
def test_survivors_keep_their_state_unless_the_pod_has_met_since_its_save(
    start_job, tmp_path, monkeypatch, access, collectives, restarts
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gate").touch()
    command = script(tmp_path, PROGRAM.format(access=access, collectives=collectives))
    options = "--shape 2x3 --local 6 --spares 1 --save-every job=1000 --save-every pod=1000"
    job = start_job(f"{options} --dead-after 20", *command, env=PYTHON_ENV)
    wait_until(lambda: len([*tmp_path.glob("arrived-*")]) == 6, "the gate")
    job.wait_for(lambda now: len(now["machines"]) == 7 and all(p["protected"] for p in now["pods"]))
    for mark in tmp_path.glob("started-*"):
        mark.unlink()
    job.crash_in_pod(1)
    job.wait_for(lambda now: now["pods"][1]["rollbacks"] and now["pods"][1]["protected"])
    (tmp_path / "gate").unlink()
    result = job.finish()
    assert (result.status, result.stdout) == (0, f"{serial_total()}\n"), result.stderr
    assert len([*tmp_path.glob("started-*")]) == restarts
