"""Many faults in a row. The defaults are short: see README.md for the full campaigns."""

import os
import random
import signal
import statistics
import time

import numpy as np
import pytest

from faults.gauges import disk_bytes, memory_bytes, open_files
from faults.injuries import (
    crash,
    members,
    rollbacks,
    signal_all,
    vanish,
    wait_until_whole,
    worker_pids,
)
from flood_scenarios import NORTH, WEST, write_raster
from local_cluster import program, run


def pytest_generate_tests(metafunc):
    if "run_number" in metafunc.fixturenames:
        metafunc.parametrize("run_number", range(metafunc.config.getoption("--random-runs")))


def forecast(name, scenario, out):
    return program(name), scenario, "--exchange-every", 20, "--out", out


@pytest.fixture(scope="module")
def calm_forecast(tmp_path_factory):
    """A scenario, and its digest and gauges from the serial loop, which has no runtime."""
    folder = tmp_path_factory.mktemp("flood")
    write_raster(folder / "dem.tif", np.random.default_rng(3).random((96, 64)))
    (folder / "q.csv").write_text("0,0\n12000,6\n72000,6\n")
    scenario = folder / "scenario.toml"
    scenario.write_text(
        f"""
        terrain = "dem.tif"
        manning = 0.04
        duration = 72000
        gauge_every = 100
        inflow = [{{x = {WEST + 320}, y = {NORTH - 480}, radius = 300, discharge = "q.csv"}}]
        outflow = [{{edge = "east"}}]
        gauge = [{{name = "north", x = {WEST + 305}, y = {NORTH - 205}}},
                 {{name = "south", x = {WEST + 305}, y = {NORTH - 755}}}]
        """
    )
    digest = run(*forecast("polder-flood-serial", scenario, folder / "out")).digest
    return scenario, digest, (folder / "out" / "gauges.csv").read_bytes()


def kill_a_worker(machines):
    os.kill(machines[0]["workers"][0]["pid"], signal.SIGKILL)


def test_a_forecast_with_a_fault_at_a_random_moment(start_job, calm_forecast, tmp_path, run_number):
    scenario, digest, gauges = calm_forecast
    chance = random.Random(run_number)
    command = forecast("polder-flood", scenario, tmp_path / "out")
    job = start_job("--shape 2x3 --local 6 --spares 1", *command)
    job.wait_for_superstep(chance.randrange(1, 150))
    status = wait_until_whole(job)
    pod = chance.randrange(2)
    time.sleep(chance.uniform(0, 0.2))
    [kill_a_worker, crash, vanish][run_number % 3]([chance.choice(members(status, pod))])

    # Workers go back to an earlier step only by being started again.
    after = job.wait_for(lambda now: rollbacks(now)[pod] and not now["pods"][pod]["recovering"])
    assert set(worker_pids(after, 1 - pod)) <= set(worker_pids(status, 1 - pod))
    assert job.finish().digest == digest
    assert (tmp_path / "out" / "gauges.csv").read_bytes() == gauges
    assert job.status()["pods"][1 - pod]["view"] == 0


def test_a_soak_leaks_nothing(start_mixer, record_figure, pytestconfig):
    crashes = pytestconfig.getoption("--soak-crashes")
    pods = 8 if crashes > 100 else 2
    mixer, job = start_mixer(f"{pods}x3", f"--spares {pods}")
    chance = random.Random(0)
    status = wait_until_whole(job)
    samples = []
    for _ in range(crashes // pods):
        time.sleep(chance.uniform(0, 0.3))
        victims = [chance.choice(members(status, pod)) for pod in range(pods)]
        began, superstep = time.monotonic(), job.status()["superstep"]
        for victim in victims:
            chance.choice([crash, crash, crash, vanish])([victim])
        wait_until_whole(job, without=victims)
        job.wait_for_superstep(superstep + 3)
        recovery = time.monotonic() - began
        signal_all(victims, signal.SIGKILL)
        status = wait_until_whole(job)
        samples.append(
            {
                "recovery, s": recovery,
                "memory, MiB": memory_bytes(job) / 2**20,
                "saves on disk, MiB": disk_bytes(job, "m*/saves/*") / 2**20,
                "all on disk, MiB": disk_bytes(job, "**/*") / 2**20,
                "open files": open_files(job),
            }
        )
    mixer.finish(job, printer_lost=True)
    record_figure("rollbacks", sum(rollbacks(job.status())))
    record_figure("longest recovery, s", max(sample["recovery, s"] for sample in samples))

    for name in samples[0]:
        parts = np.array_split([sample[name] for sample in samples], 4)
        quarters = [statistics.median(part) for part in parts]
        for number, median in enumerate(quarters, 1):
            record_figure(f"{name}, median of quarter {number}", median)
        if name in ("memory, MiB", "open files"):
            assert quarters[3] <= 1.5 * quarters[1], name
