"""The variables of a module that is not imported at the top are restored, or named."""

import pytest

from languages.test_python_loops import HOLD

CLOCK = """
import dataclasses, enum
import numpy as np

now, rows, table, known = 0, [], np.arange(3), {"a", "b", "c"}

class Phase(enum.Enum):
    DRY, WET = 1, 2

@dataclasses.dataclass
class Clock:
    made = 0
    phase: Phase = Phase.DRY

def tick():
    global now
    now += 1
"""


@pytest.fixture(autouse=True)
def clock(tmp_path):
    (tmp_path / "clock.py").write_text(CLOCK)


def test_a_module_that_only_a_function_has_imported_is_restored(stop_and_resume):
    body = """
        def rows():
            import clock
            return clock.rows

        rows()
        for step in job.supersteps(3):
            rows().append(step.number)
    """
    result = stop_and_resume(body + HOLD + "        job.print(rows())")
    assert (result.status, result.stdout) == (0, "[0, 1, 2]\n" * 2), result.stderr


def test_a_module_that_a_loop_imports_gets_its_numbers_back(stop_and_resume):
    body = """
        for step in job.supersteps(3):
            import clock
            clock.tick()
            table, mine = clock.table, clock.Clock(clock.Phase.WET)
        for step in job.supersteps(2):
            clock.rows.append(clock.now)
    """
    end = "        job.print(clock.now, clock.rows, table is clock.table, mine.phase.name)"
    result = stop_and_resume(body + HOLD + end)
    assert (result.status, result.stdout) == (0, "3 [3, 3] True WET\n" * 2), result.stderr


@pytest.mark.parametrize(
    "change, named",
    [("rows.append(1)", "rows"), ("table[0] += 1", "table"), ("Clock.made += 1", "Clock")],
)
def test_other_changes_of_such_a_module_are_named(stop_and_resume, change, named):
    body = f"""
        for step in job.supersteps(3):
            import clock
            clock.{change}
    """
    result = stop_and_resume(body + HOLD)
    assert result.status == 1 and f"`{named}` of the module clock" in result.stderr, result.stderr
