"""Workers and agents read a pod-mate's dense tile in place."""

from scripted import PYTHON_ENV, script

RACE = """
cells = job.array("cells", job.ranks << 19, np.int64)
for step in job.supersteps(120):
    # The ranks take turns to change their tiles while the others are reading them.
    if step.number % job.ranks != job.rank:
        assert (step.get(cells, cells.bounds) == step.number).all()
        assert (step.get(cells, np.arange(0, job.ranks << 19, 97)) == step.number).all()
    view = step.update(cells) if step.number % 5 else step.overwrite(cells)
    view[...] = step.number + 1
    if step.number % 50 == 49:
        step.relayout(cells, polder.Layout(cells.bounds, [[step.number, 1 << 20, 3 << 19]]))
"""

WITHOUT_AGENT = """
import os, signal
cells = job.array("cells", 2000, np.int64)
for step in job.supersteps(10):
    if step.number == 9 and job.rank == 0:
        os.kill(os.getppid(), signal.SIGSTOP)
        seen = step.get(cells, 1500)
        os.kill(os.getppid(), signal.SIGCONT)
        step.print(seen)
    elif job.rank == 0:
        step.get(cells, 1500)
    step.add(cells, 1500, 1)
"""


def test_a_reader_never_sees_an_update_in_place(start_job, tmp_path):
    job = start_job("--shape 4 --local 2 --protect off", *script(tmp_path, RACE), env=PYTHON_ENV)
    result = job.finish()
    assert result.status == 0, result.stderr


def test_a_read_within_a_machine_needs_no_agent(start_job, tmp_path):
    job = start_job("--shape 2 --local 1", *script(tmp_path, WITHOUT_AGENT), env=PYTHON_ENV)
    result = job.finish()
    assert (result.status, result.stdout) == (0, "18\n"), result.stderr
