"""What no save holds gives a wrong result with no error. No fix is known for any of these."""

import pytest

from faults.test_semantics import result_after_a_crash
from languages.test_python_loops import HOLD

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is lost in silence")


def test_a_variable_that_is_not_kept_and_shows_only_after_its_loop(start_job, tmp_path):
    result = result_after_a_crash(start_job, tmp_path, "local")
    assert result.stdout == "right\n" or result.status == 1


@pytest.mark.parametrize(
    "before, use",
    [
        ("_first = {}", "_first.setdefault(0, day)"),
        ("import functools; first = functools.cache(lambda: day)", "first()"),
    ],
)
def test_a_name_with_an_underscore_and_compiled_state(stop_and_resume, before, use):
    body = f"""
        {before}
        for step in job.supersteps(3):
            day = step.number
            {use}
    """
    result = stop_and_resume(body + HOLD + f"        job.print({use})")
    assert result.stdout == "0\n" * 2 or result.status == 1
