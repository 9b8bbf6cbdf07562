"""Attributes with `_` outlast a resume, and caches and scratch in them do not stand in its way."""

import pytest

from languages.test_python_loops import HOLD


def known_bug(*values, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=mark)


def test_what_scipy_keeps_in_private_is_restored(stop_and_resume):
    body = """
        from scipy import integrate, stats

        def make():
            solver = integrate.ode(lambda t, y: -y).set_integrator("dopri5")
            normal = stats.norm(0, 1)
            normal.random_state = np.random.default_rng(7)
            return solver.set_initial_value([1.0], 0), normal, stats.qmc.Sobol(2, seed=1)

        def advance(solver, normal, points):
            return solver.integrate(solver.t + 0.1)[0], normal.rvs(), points.random(1).sum()

        things, twins = make(), make()
        for step in job.supersteps(3):
            advance(*things)
        expected = [advance(*twins) for _ in range(4)][-1]
    """
    end = "        job.print(np.equal(advance(*things), expected).tolist())"
    result = stop_and_resume(body + HOLD + end)
    assert (result.status, result.stdout) == (0, "[True, True, True]\n" * 2), result.stderr


@pytest.mark.parametrize(
    "empty, fill, use",
    [
        ("self._f = None", "self._f = self._f or make()", "self._f"),
        ("pass", "hasattr(self, '_f') or setattr(self, '_f', make())", "self._f"),
        ("self._f = {}", "self._f.setdefault(1, (make(), 0))", "self._f[1][0]"),
        ("self._f = collections.defaultdict(make)", "pass", "self._f[1]"),
        known_bug(
            "self._f = self._key = None",
            "if self._key != 1: self._f, self._key = make(), 1",
            "self._f",
            reason="the key of a cache is restored without its value",
        ),
        known_bug(
            "self._f = None",
            "if self._time == 1: self._f = make()",
            "(self._f or int)",
            reason="a first value with no pickle is taken for a cache",
        ),
    ],
)
def test_a_cache_that_has_no_pickle_is_filled_again(stop_and_resume, empty, fill, use):
    body = f"""
        import collections

        def make():
            return lambda: 7

        class Model:
            def __init__(self):
                self._time, self._timings = 0, []
                {empty}
            def tick(self):
                self._time += 1
                self._timings.append(time.perf_counter())
                {fill}
                return self._time, {use}()

        import time
        model = Model()
        for step in job.supersteps(3):
            model.tick()
    """
    result = stop_and_resume(body + HOLD + "        job.print(*model.tick())")
    assert (result.status, result.stdout) == (0, "4 7\n" * 2), result.stderr


def test_a_value_with_no_pickle_that_replaces_another_is_named(stop_and_resume):
    body = """
        class Model:
            _rate = staticmethod(lambda: 0)
        model = Model()
        model._rate = lambda: 1
        for step in job.supersteps(3):
            model._rate = lambda: 2
    """
    result = stop_and_resume(body + HOLD + "        job.print(model._rate())")
    assert result.status == 1 and "changes `model._rate`" in result.stderr, result.stderr


@pytest.mark.parametrize(
    "inside, printed, may_fail",
    [
        ("self._cells[0] = self.calls", "solver.calls", False),
        ("self._cells[0] += 1; self._calls += 1", "solver._cells[0]", True),
        known_bug("self._cells[0] += 1", "solver._cells[0]", True, reason="taken for scratch"),
        known_bug(
            "self._cells[0] = self.calls; self._calls += 1",
            "solver.calls",
            False,
            reason="scratch beside another private attribute is taken for a result",
        ),
    ],
)
def test_a_large_private_array_for_which_saves_have_no_room(
    stop_and_resume, inside, printed, may_fail
):
    body = f"""
        class Solver:
            def __init__(self):
                self._cells, self._calls, self.calls = np.zeros(2**22, int), 0, 0
            def solve(self):
                for step in job.once():
                    self.calls += 1
                    {inside}

        solver = Solver()
        for call in range(9):
            solver.solve()
    """
    result = stop_and_resume(body + HOLD + f"        job.print({printed})")
    is_named = may_fail and result.status == 1 and "changes `self._cells`" in result.stderr
    assert is_named or (result.status, result.stdout) == (0, "9\n" * 2), result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its place is in Fortran")
def test_a_solver_with_compiled_state_is_restored_or_named(stop_and_resume):
    body = """
        from scipy import integrate

        def make():
            solver = integrate.ode(lambda t, y: -y).set_integrator("vode")
            return solver.set_initial_value([1.0], 0)

        twin = make()
        expected = [twin.integrate(twin.t + 0.1)[0] for _ in range(4)][-1]
        solver = make()
        for step in job.supersteps(3):
            solver.integrate(solver.t + 0.1)
    """
    end = "        job.print(solver.integrate(solver.t + 0.1)[0] == expected)"
    result = stop_and_resume(body + HOLD + end)
    assert result.stdout == "True\n" * 2 or "changes `solver" in result.stderr, result
