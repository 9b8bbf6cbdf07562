"""Attributes with `_` outlast a resume, unless their class lists them in `__unsaved__`."""

import pytest
from scipy.integrate import ode

from languages.test_python_loops import HOLD
from languages.test_python_variables import calm_output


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
        (
            "self._f = self._key = None",
            "if self._key != 1: self._f, self._key = make(), 1",
            "self._f",
        ),
        ("self.__g = None", "self.__g = self.__g or make()", "self.__g"),
    ],
)
def test_an_unsaved_cache_is_filled_again(stop_and_resume, empty, fill, use):
    body = f"""
        import collections

        def make():
            return lambda: 7

        class Base:
            __unsaved__ = "_key"

        class Model(Base):
            __unsaved__ = ("_f", "__g")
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


@pytest.mark.parametrize(
    "owner, name, first",
    [
        ("Model()", "_rate", "lambda: 1"),
        ("Model()", "_rate", "None"),
        ("argparse.Namespace()", "_rate", "None"),
        ("textwrap.TextWrapper()", "rate", "None"),
    ],
)
def test_an_attribute_with_no_pickle_is_named(stop_and_resume, owner, name, first):
    body = f"""
        import argparse, textwrap

        class Model:
            pass
        model = {owner}
        model.{name} = {first}
        for step in job.supersteps(3):
            model.{name} = lambda: 2
    """
    result = stop_and_resume(body + HOLD + f"        job.print((model.{name} or int)())")
    assert result.status == 1 and f"changes `model.{name}`" in result.stderr, result


def test_a_cache_can_be_listed_after_its_job_was_saved(stop_and_resume):
    body = """
        import os

        class Model:
            __unsaved__ = ["_f"] if os.path.exists(GO) else []
            _f = None
            def rate(self):
                self._f = self._f or (lambda: 7)
                return self._f()
        model = Model()
        for step in job.supersteps(3):
            model.rate()
    """
    result = stop_and_resume(body + HOLD + "        job.print(model.rate())")
    assert (result.status, result.stdout) == (0, "7\n" * 2), result.stderr


@pytest.mark.parametrize(
    "inside, printed, unsaved",
    [
        ("self._cells[0] = self.calls; self._calls += 1", "solver._calls", ["_cells"]),
        ("self._cells[0] += 1; self._calls += 1", "solver._cells[0]", []),
        ("self._cells[0] += 1", "solver._cells[0]", []),
    ],
)
def test_a_large_private_array_for_which_saves_have_no_room(
    stop_and_resume, inside, printed, unsaved
):
    body = f"""
        class Solver:
            __unsaved__ = {unsaved}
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
    is_named = not unsaved and result.status == 1 and "changes `self._cells`" in result.stderr
    assert is_named or (result.status, result.stdout) == (0, "9\n" * 2), result.stderr


@pytest.mark.parametrize("method", ["vode", "lsoda"])
def test_a_solver_with_its_place_in_fortran_can_start_anew_but_not_go_on(
    stop_and_resume, tmp_path, method
):
    body = f"""
        from scipy import integrate

        def make():
            solver = integrate.ode(lambda t, y: -y).set_integrator("{method}")
            return solver.set_initial_value([1.0], 0)

        fresh, solver = make(), make()
        for step in job.supersteps(3):
            fresh.set_initial_value([1.0], 0).integrate(1)
        solver.integrate(0.1)
        for step in job.supersteps(3):
            solver.integrate(solver.t + 0.1)
    """
    end = """
        fresh.set_initial_value([1.0], 0).integrate(1)
        job.print(solver.integrate(solver.t + 0.1)[0].hex())
    """
    result = stop_and_resume(body + HOLD + end)
    if hasattr(ode(abs).set_integrator(method)._integrator, "state_ints"):  # no longer in Fortran
        expected = calm_output(tmp_path, body + HOLD + end).removeprefix("holding\n")
        assert (result.status, result.stdout) == (0, expected * 2), result.stderr
    else:
        assert result.status == 1 and "changes `solver`, whose place" in result.stderr, result
