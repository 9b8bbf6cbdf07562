"""Drawn programs whose reads change from step to step give a serial model's values."""

import os
import random

import pytest

from faults.injuries import members, wait_until_protected
from local_cluster import program, run, wait_until

STEPS = 70  # in each of three epochs


@pytest.mark.parametrize("seed", range(int(os.environ.get("POLDER_READ_SEEDS", 4))))
def test_through_crashes(start_job, tmp_path, seed):
    draw = random.Random(seed)
    pods, size = [(2, 3), (1, 6), (2, 6), (1, 4)][seed % 4]
    gates = sorted(draw.sample(range(10, 3 * STEPS), 2))
    command = program("drawn_reader"), seed, pods, size, STEPS
    saves = f"--save-every pod={draw.randint(3, 40)} --save-every job=2"
    (tmp_path / "gates").mkdir()
    options = f"--shape {pods}x{size} --local {3 * pods} --spares 2 {saves}"
    job = start_job(options, *command, tmp_path / "gates", *gates)
    lost = []
    for gate in gates:
        pod = draw.randrange(pods)
        wait_until(lambda: f"rank {pod * size} is at gate {gate}." in job.stderr, "the gate")
        lost.append(draw.choice(members(wait_until_protected(job, lost), pod)))
        job.signal_machine(lost[-1])
        (tmp_path / "gates" / str(gate)).touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    # The machine that prints may be among the lost, but the one line comes later.
    assert result.stdout == run(*command).stdout != ""
