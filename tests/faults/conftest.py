import itertools
import math
import os

import pytest

from faults.mixer import Mixer
from faults.namespaces import Network


@pytest.fixture
def start_mixer(start_job, tmp_path):
    """Starts a mixer on three machines for each pod. `again()` gives the same command again."""
    numbers = itertools.count()

    def start(shape, options="", *mixer_options, machines=None):
        *outer, _ = map(int, shape.split("x"))
        machines = machines or 3 * math.prod(outer)
        mixer = Mixer(tmp_path / f"mixer{next(numbers)}", shape, *mixer_options)
        words = f"--shape {shape} --local {machines} {options}"
        job = start_job(words, *mixer.command)
        job.again = lambda more="": start_job(
            f"{words} {more}", *mixer.command, directory=job.directory
        )
        return mixer, job

    return start


@pytest.fixture
def as_root():
    if os.geteuid() != 0:
        pytest.skip("only root can make network namespaces and mount disks")


@pytest.fixture
def network(as_root):
    with Network() as made:
        yield made
