"""Python's loops: however one is left or wrapped, the result is right or the job fails."""

import textwrap

import numpy as np
import pytest

from local_cluster import program, run
from scripted import PYTHON_ENV, script

# It stands still in its first run, and ends at once when it is resumed.
HOLD = """
        import os, time
        for step in job.supersteps(2000):
            if step.number == 0 and job.rank == 0:
                step.print("holding")
            if not os.path.exists(GO):
                time.sleep(0.05)
"""


def check(folder, body):
    variables = [f"{name}={value}" for name, value in PYTHON_ENV.items()]
    command = program("polder"), "check", "--shape", 1, "--rollbacks", 1, "--"
    result = run("env", *variables, *command, *script(folder, body))
    assert result.status == 0, result


def test_loops_are_left_the_same_way_after_a_resume(stop_and_resume):
    body = """
        cells = job.array("cells", 2**18, np.float64, access=polder.Access.CLOSED)
        greatest = job.state("greatest", np.float64)

        def has_converged(step):
            step.update(cells)[...] /= 2
            step.max(greatest, 1 / (1 + step.number))
            step.wait()
            return step.get(greatest) < 0.2

        def solve(steps):
            for step in steps:
                if has_converged(step):
                    return step.number

        def with_progress(steps):
            yield from steps

        answers = [solve(job.supersteps(9)), solve(with_progress(job.supersteps(9)))]
        for step in job.supersteps(9):
            if has_converged(step):
                break
        else:
            answers.append("ran out")
        found = False
        for step in job.supersteps(9):
            if has_converged(step):
                found = True
                break
    """
    end = """
        if job.rank == 0:
            job.print(answers, found)
    """
    result = stop_and_resume(body + HOLD + end)
    assert (result.status, result.stdout) == (0, "[5, 5] True\n"), result.stderr
    assert "Warning" not in result.stderr


def test_a_break_stores_again_what_it_stored(stop_and_resume):
    body = """
        class Solver:
            steps, found = 0, []

            def is_done(self, step):
                if step.number == 7:
                    self.found.append(7)
                return step.number == 7

            def solve(self):
                for step in job.supersteps():
                    if step.number == 5:
                        self.steps = step.number
                        break
                for step in job.supersteps():
                    if self.is_done(step):
                        break

        solver = Solver()
        solver.solve()
    """
    result = stop_and_resume(body + HOLD + "        job.print(solver.steps, solver.found)")
    assert (result.status, result.stdout) == (0, "5 [7]\n" * 2), result.stderr


def test_a_break_stores_again_by_a_second_name_or_a_call(stop_and_resume):
    body = """
        def solve(table, record):
            own = np.zeros(1)
            for step in job.supersteps():
                row = table[0]
                row[0] = step.number
                if step.number == 1:
                    break
            for step in job.supersteps():
                np.copyto(table[1], step.number)
                if step.number == 2:
                    break
            for step in job.supersteps():
                own.fill(step.number)
                if step.number == 3:
                    break
            for step in job.supersteps():
                setattr(record, "last", step.number)
                if step.number == 4:
                    break
            return [*table.flat, *own, getattr(record, "last", 0)]

        results = solve(np.zeros((2, 1)), lambda: 0)
    """
    result = stop_and_resume(body + HOLD + "        job.print(*map(int, results))")
    assert (result.status, result.stdout) == (0, "1 2 3 4\n" * 2), result.stderr


def test_a_break_stores_again_through_other_files_and_objects(stop_and_resume, tmp_path):
    module = """
        class Monitor:
            steps = 0
            def is_done(self, step):
                if step.number == 3:
                    self.steps = step.number
                return step.number == 3

        class Owner:
            def __init__(self):
                self.monitor = Monitor()
            def is_done(self, step):
                return self.monitor.is_done(step)

        found = []
        def is_done(step):
            return step.number == 4 and not found.append(4)
    """
    (tmp_path / "monitors.py").write_text(textwrap.dedent(module))
    body = """
        import monitors
        owner, named, last, kept, noted = monitors.Owner(), lambda: 0, lambda: 0, np.zeros(1), []

        def solve(is_done):
            for step in job.supersteps():
                if is_done(step):
                    break

        def solve_all(note):
            for step in job.supersteps():
                if owner.is_done(step):
                    break
            for step in job.supersteps():
                if monitors.is_done(step):
                    break
            for step in job.supersteps():
                setattr(named, "steps", 5)
                break
            for step in job.supersteps():
                last.steps = step.number
                if step.number == 6:
                    break
            for step in job.supersteps():
                np.add(3, 4, out=kept)
                break
            for step in job.supersteps():
                note(8)
                break

        solve_all(noted.append)
        solve((given := monitors.Monitor()).is_done)
    """
    end = """
        job.print(owner.monitor.steps, monitors.found, named.steps, last.steps, kept, noted)
        job.print(given.steps)
    """
    result = stop_and_resume(body + HOLD + end)
    assert (result.status, result.stdout) == (0, "3 [4] 5 6 [7.] [8]\n3\n" * 2), result.stderr


# Each call changes 8 MiB on each of two workers.
MANY_CALLS = """
        cells = job.array("cells", 2**21, np.int64, access=polder.Access.CLOSED)
        count = job.state("count", np.int64)

        def kernel(step):
            step.update(cells)[...] += 1
            step.set(count, step.get(count) + 1)

        def solve():
            for step in job.supersteps():
                kernel(step)
                %s

        results = [solve() for _ in range(%d)]
"""


@pytest.mark.parametrize(
    "leaving, calls, total",
    [
        ("seen = int(step.update(cells)[0]); step.wait(); return seen", 25, 325),
        ("step.end_loop()\n            return job.get(count)", 90, 4095),
        ("break", 90, 0),
    ],
)
def test_a_solver_is_called_many_times_from_a_plain_loop(stop_and_resume, leaving, calls, total):
    end = "        job.print(sum(filter(None, results)))"
    result = stop_and_resume(MANY_CALLS % (leaving, calls) + HOLD + end)
    assert (result.status, result.stdout) == (0, f"{total}\n" * 2), result.stderr


@pytest.mark.parametrize(
    "before, after",
    [
        ("self.seen = int(cells[0])", "return 1"),
        ("self.note(cells[0])", "return 1"),
        ("out[:] = cells[:1]", "break"),
        ("early = int(cells[0])", "if not step.number: self.seen = early; return\n{}step.wait()"),
        ("pass", "if self.note(step.get(count)): break"),
        ("pass", "me.seen = step.get(count)\n{}if not step.number: break"),
        ("pass", "seen = step.get(count)\n{}if not step.number: break"),
        ("pass", "out[0] = step.get(count)\n{}if not step.number: break"),
    ],
)
def test_what_an_exit_stores_outlasts_many_calls(tmp_path, before, after):
    """The check keeps only the first four exits whole, as a job does whose arrays are large."""
    body = f"""
        array, count = job.array("array", 1, np.int64), job.state("count", np.int64)
        seen = 0

        class Solver:
            seen = 0

            def note(self, value):
                self.seen = int(value)
                return True

            def solve(self, out):
                global seen
                me = self
                for step in job.supersteps():
                    cells = step.update(array)
                    cells += 1
                    step.set(count, step.get(count) + 1)
                    {before}
                    step.wait()
                    {after.format(" " * 20)}

        total = 0
        for call in range(8):
            (solver := Solver()).solve(out := np.zeros(1, int))
            total += solver.seen + seen + out[0]
        for step in job.supersteps(5):
            pass
        assert total == 36
    """
    check(tmp_path, body)


@pytest.mark.parametrize(
    "before, after, total",
    [
        ("store(out, cells[0])", "if not step.number: break", 36),
        ("store(out, cells[0])", "return 1", 36),
        ("pass", "if store(out, step.get(count)): break", 36),
        ("store(table[0], cells[0])", "break", 36),
        ("store(record.rows[0], cells[0])", "break", 36),
        ("note(cells[0])", "break", 36),
        ("row = out[:]; row[0] = cells[0]", "if not step.number: break", 36),
        ("np.copyto(out, cells)", "if not step.number: break", 36),
        ("store(out, cells[0] - step.get(count))", "return 1", 0),
    ],
)
def test_what_a_function_stores_into_an_array_outlasts_many_calls(tmp_path, before, after, total):
    """In the last case the first run changes nothing, and so only one on other cells would."""
    body = f"""
        import types
        array, count = job.array("array", 1, np.int64), job.state("count", np.int64)
        table, record = np.zeros((8, 1), int), types.SimpleNamespace(rows=[[0]])

        def store(into, value):
            into[0] = int(value)
            return True

        def note(value, into=table[1]):
            np.add(value, 0, out=into)

        def solve(out):
            for step in job.supersteps():
                cells = step.update(array)
                cells += 1
                step.set(count, step.get(count) + 1)
                {before}
                step.wait()
                {after}

        total = 0
        for call in range(8):
            solve(out := np.zeros(1, int))
            total += out[0] + table.sum() + record.rows[0][0]
        for step in job.supersteps(5):
            pass
        assert total == {total}
    """
    check(tmp_path, body)


def test_scratch_arrays_and_constants_let_a_solver_be_called_without_end(run_script):
    body = """
        cells = job.array("cells", 2**20, np.int64)

        class Solver:
            def __init__(self, weights):
                self.weights, self.scratch = weights, np.zeros(1, int)

            def kernel(self, view, more):
                np.add(view[:1], self.weights, out=self.scratch)
                more[:] = self.scratch
                view[:] = more[0]

            def solve(self, more):
                for step in job.supersteps():
                    self.kernel(step.update(cells), more)
                    step.end_loop()

        weights, _more = np.ones(1, int), np.zeros(1, int)
        solver = Solver(weights)
        for call in range(90):
            solver.solve(_more)
        job.print(job.get(cells, 7), weights)
    """
    result = run_script(body, "1")
    assert (result.status, result.stdout) == (0, "90 [1]\n"), result.stderr


def test_too_many_returns_of_cells_are_refused_without_a_crash(run_script):
    leaving = "seen = int(step.update(cells)[0]); step.wait(); return seen"
    result = run_script(MANY_CALLS % (leaving, 90), "2")
    assert result.status == 1 and "so many loops have been left early" in result.stderr


REPLACEMENTS = {
    "remove": "os.remove(file); open(file, 'x').write(text)",
    "backup": "os.rename(file, file + text); open(file, 'w').write(text)",
    "truncate": "os.truncate(file, 0); open(file, 'a').write(text)",
    "link": "os.remove(file); open(file + text, 'w').write(text); os.symlink(file + text, file)",
    "tree": "shutil.rmtree(folder); os.mkdir(folder); open(file, 'x').write(text)",
    "swap": "new = tempfile.mkdtemp(dir=top); open(new + '/file', 'w').write(text); "
    "shutil.rmtree(folder); os.rename(new, folder)",
}


@pytest.mark.parametrize("way", REPLACEMENTS)
def test_a_superstep_that_runs_again_replaces_no_newer_file(stop_and_resume, tmp_path, way):
    folder = tmp_path / "top" / "results"
    folder.mkdir(parents=True)
    (folder / "file").write_text("0")
    body = f"""
        import os, shutil, tempfile
        top, folder, file = "{folder.parent}", "{folder}", "{folder}/file"

        def write(text):
            if job.rank == 0:
                {REPLACEMENTS[way]}
                assert open(file).read() == text

        def solve():
            for step in job.supersteps():
                return write("1")

        solve()
        for step in job.once():
            write("2")
    """
    result = stop_and_resume(body + HOLD)
    assert result.status == 0, result.stderr
    assert (folder / "file").read_text() == "2" and list(folder.parent.iterdir()) == [folder]
    assert way != "backup" or (folder / "file1").read_text() == "0"


def test_a_report_that_is_begun_anew_gets_its_rows_again(stop_and_resume, tmp_path):
    body = f"""
        held = open(f"{tmp_path}/held{{job.rank}}", "w")
        held.write("head ")
        open(f"{tmp_path}/added{{job.rank}}", "w").write("head ")
        def solve(case):
            for step in job.supersteps():
                print(case, end="", file=held, flush=True)
                return open(f"{tmp_path}/added{{job.rank}}", "a").write(case)
        solve("a"), solve("b")
    """
    assert stop_and_resume(body + HOLD).status == 0
    assert (tmp_path / "held0").read_text() == (tmp_path / "added0").read_text() == "head ab"


def test_a_mapping_from_a_superstep_that_runs_again_reaches_its_file(stop_and_resume, tmp_path):
    np.save(tmp_path / "cells.npy", np.zeros(2))
    body = f"""
        def map_file():
            for step in job.supersteps():
                return np.load("{tmp_path}/cells.npy", mmap_mode="r+")
        cells = map_file()
    """
    assert stop_and_resume(body + HOLD + "        cells[job.rank] = 7").status == 0
    assert np.load(tmp_path / "cells.npy").tolist() == [7, 7]


@pytest.mark.parametrize(
    "child, leaving", [(True, "break"), (True, "step.end_loop()"), (False, "return 1")]
)
def test_work_on_files_before_leaving_survives_a_resume(stop_and_resume, tmp_path, child, leaving):
    for name in "part", "draft":
        (tmp_path / name).touch()
    body = f"""
        import os, subprocess
        os.chdir("{tmp_path}")
        def work():
            for step in job.supersteps():
                if step.number == 3:
                    if job.rank == 0:
                        os.mkdir("final"), os.remove("part"), os.rename("draft", "final/whole")
                        {child} and subprocess.run(["sh", "-c", "echo x >> log"])
                    {leaving}
        work()
    """
    result = stop_and_resume(body + HOLD)
    assert result.status == 0 and (tmp_path / "final/whole").exists(), result.stderr
    assert not child or (tmp_path / "log").read_text() == "x\n"


def test_a_break_writes_no_file_again(stop_and_resume, tmp_path):
    body = f"""
        cells = job.array("cells", 2**18, np.int64, access=polder.Access.CLOSED)
        for step in job.supersteps():
            step.update(cells)[...] += 1
            if job.rank == 0:
                np.save("{tmp_path}/cells.npy", step.read(cells)[0])
            if step.number == 2:
                break
    """
    assert stop_and_resume(body + HOLD).status == 0
    assert (tmp_path / "cells.npy").read_bytes()[-8] == 3


def test_a_return_has_its_value_and_leaves_files_as_they_are(stop_and_resume, tmp_path):
    body = f"""
        cells = job.array("cells", 2**18, np.int64, access=polder.Access.CLOSED)

        def count(step):
            step.update(cells)[...] += 1
            np.save(f"{tmp_path}/cells{{job.rank}}.npy", step.read(cells)[0])
            return int(step.read(cells).sum())

        def count_to(total):
            for step in job.supersteps():
                if (found := count(step)) >= total:
                    return found

        first = count_to(3 * 2**17)
        for step in job.supersteps(2):
            count(step)
    """
    result = stop_and_resume(body + HOLD + "        job.print(first)")
    assert (result.status, result.stdout) == (0, f"{3 * 2**17}\n" * 2), result.stderr
    assert (tmp_path / "cells0.npy").read_bytes()[-8] == 5


WRAPPER = """
        total = job.state("total", np.int64)

        def with_progress(steps):
            for step in steps:
                yield step

        def work(step, last=None):
            step.sum(total, 1 + step.number)
            if step.number == last:
                raise OSError("no such file")
"""


@pytest.mark.parametrize(
    "loop",
    [
        "for step in with_progress(job.supersteps(9)): work(step, 2)",
        "steps = with_progress(job.supersteps(9))\n            for step in steps: work(step, 2)",
        "[work(step, 2) for step in job.supersteps(9)]",
        "for _ in (work(step, 2) for step in with_progress(job.supersteps(9))): pass",
    ],
)
def test_no_wrapper_commits_half_a_superstep(run_script, loop):
    body = f"""
        try:
            {loop}
        except OSError:
            pass
        job.print(job.get(total))
    """
    result = run_script(WRAPPER + body)
    assert (result.status, result.stdout) == (1, "") and "in superstep 2" in result.stderr


def test_a_wrapper_ends_no_loop_at_an_uncaught_exception(start_job, tmp_path):
    body = f"""
        import os, time

        def slowly_closed(steps):
            try:
                yield from steps
            finally:
                time.sleep(0.5)

        for step in slowly_closed(job.supersteps(20)):
            time.sleep(0.02)
            work(step, None if os.path.exists("{tmp_path}/mended") else 9)
        if job.rank == 0:
            job.print(job.get(total))
    """
    options, command = "--shape 3 --local 3 --save-every job=5", script(tmp_path, WRAPPER + body)
    job = start_job(options, *command, env=PYTHON_ENV)
    result = job.finish()
    assert result.status == 1 and "in superstep 9" in result.stderr and "OSError" in result.stderr
    (tmp_path / "mended").touch()
    result = start_job(options, *command, directory=job.directory, env=PYTHON_ENV).finish()
    assert (result.status, result.stdout) == (0, "60\n")


def test_break_passes_the_boundary_through_wrappers(run_script):
    body = """
        for step in with_progress(with_progress(job.supersteps())):
            work(step)
            if step.number == 2:
                break
        assert job.get(total) == 12
        steps = with_progress(job.supersteps(2))
        for step in steps:
            work(step)
        assert job.get(total) == 8
        [work(step) for step in job.supersteps(4)]
        assert job.get(total) == 16
    """
    result = run_script(WRAPPER + body)
    assert result.status == 0, result.stderr


@pytest.mark.parametrize("loads", ["1, 2, 3", "1,"])
def test_a_held_iterator_that_is_left_early_is_refused(run_script, loads):
    body = f"""
        pairs = zip(job.supersteps(), ({loads}))
        for step, load in pairs:
            work(step)
            if load == 2:
                break
        job.print(job.get(total))
    """
    result = run_script(WRAPPER + body)
    assert (result.status, result.stdout) == (1, "") and "still held its iterator" in result.stderr
