"""Runs each test that takes a `seed` with those of --flood-seed."""


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        metafunc.parametrize("seed", metafunc.config.getoption("--flood-seed") or [1])
