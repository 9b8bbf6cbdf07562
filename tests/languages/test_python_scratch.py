"""Saves leave out the arrays that a function has done with, and no others."""

import pytest

from languages.test_python_loops import HOLD


@pytest.mark.parametrize(
    "before, inside",
    [
        ("pass", "cells[:] = step.get(total) + 1"),
        ("inner = cells[1:]", "inner[:] = step.get(total) + 1"),
        ("pass", "cells = cells + step.get(total) + 1"),
    ],
)
def test_a_solver_with_scratch_may_be_called_many_times(stop_and_resume, before, inside):
    body = f"""
        total = job.state("total", np.int64)

        def solve():
            cells = np.zeros(2**20, np.int64)
            {before}
            for step in job.once():
                {inside}
                step.set(total, cells[5])

        for call in range(40):
            solve()
    """
    result = stop_and_resume(body + HOLD + "        job.print(job.get(total))")
    assert (result.status, result.stdout) == (0, "40\n" * 2), result.stderr


def test_an_array_that_can_still_be_read_is_restored(stop_and_resume):
    body = """
        def fresh():
            return np.zeros(2**14, int)

        def solve(given, kept):
            named, viewed, hidden, moved, handled = fresh(), fresh(), fresh(), fresh(), fresh()
            view, _alias, enclosed = viewed[1:], hidden, fresh()
            read = lambda: enclosed[1]
            for step in job.supersteps(3):
                for cells in given, named, viewed, hidden, moved, handled, enclosed:
                    cells += 1
                new = moved + 0
                kept[:] = moved[1:], new
            for step in job.once():
                kept[1] += 0
            try:
                raise ValueError
            except ValueError:
                return named[1], view[0], _alias[1], handled[1], read()

        def leave():
            cells = fresh()
            for step in job.supersteps():
                cells += 1
                if step.number == 2:
                    return cells[0]

        mine, kept = fresh(), []
        seen = [*solve(mine, kept), mine[1], kept[0][1], kept[1][1], leave()]
    """
    result = stop_and_resume(body + HOLD + "        job.print(*seen)")
    assert (result.status, result.stdout) == (0, "3 3 3 3 3 3 3 3 3\n" * 2), result.stderr


def test_scratch_that_is_read_through_its_frame_is_named(stop_and_resume):
    body = """
        import sys

        def peek(name):
            return sys._getframe(1).f_locals[name][0]

        def solve():
            cells = np.zeros(2**14)
            for step in job.once():
                cells += 1
            return peek("cells")

        solve()
    """
    result = stop_and_resume(body + HOLD)
    assert result.status == 1 and "`cells`, which was not saved" in result.stderr, result.stderr
