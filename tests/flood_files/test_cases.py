"""Two published benchmarks, on a cluster.

They are other people's data, so they run only with --cases=FOLDER. See docs/flood-accuracy.md.
"""

import re

import numpy as np
import pytest

from flood_scenarios import final_balance, gauge_series
from local_cluster import program, run, run_serial

pytestmark = pytest.mark.parametrize("time_step", ["given", "left out"])

CLUSTER = "--shape 2x3 --local 6"


@pytest.fixture
def scenario_of(tmp_path, cases, time_step):
    def write(name):
        for file in (cases / name).iterdir():
            (tmp_path / file.name).symlink_to(file)
        text = (cases / name / "scenario.toml").read_text()
        scenario = tmp_path / f"{name}.toml"
        scenario.write_text(text if time_step == "given" else re.sub(r"time_step.*", "", text))
        return scenario

    return write


@pytest.fixture
def forecast(tmp_path, start_job, scenario_of):
    """Runs a case in one process and on a cluster. Once they agree, returns results and steps."""

    def run_case(name):
        alone, cluster = tmp_path / "alone", tmp_path / "cluster"
        options = [scenario_of(name), "--exchange-every", 50, "--out"]
        digest = run(program("polder-flood"), *options, alone).digest
        job = start_job(CLUSTER, program("polder-flood"), *options, cluster)
        result = job.finish()
        assert result.digest == digest
        assert (cluster / "gauges.csv").read_text() == (alone / "gauges.csv").read_text()
        return cluster, int(result.stdout.split()[1])

    return run_case


def check_merewether(out, cases):
    points = np.loadtxt(cases / "merewether" / "ObservationPoints.csv", delimiter=",", skiprows=1)
    levels = {f"p{point[2]:.0f}": point[4:] for point in points}
    for name in ["p0", "p1", "p4"]:
        observed, tuflow = levels[name]
        time, level = gauge_series(out, name, "level")[:, -1]
        assert time == 1000
        assert abs(level - tuflow) <= 0.15 and abs(level - observed) <= 0.30, name
    assert final_balance(out)["inflow"] == pytest.approx(19_700, rel=1e-4)


def test_merewether(forecast, cases):
    check_merewether(forecast("merewether")[0], cases)


@pytest.mark.long
def test_merewether_has_the_scalar_digest_through_a_crash(tmp_path, start_job, cases, scenario_of):
    arguments = [scenario_of("merewether"), "--exchange-every", 50, "--out"]
    job = start_job(f"{CLUSTER} --spares 1", program("polder-flood"), *arguments, tmp_path / "out")
    job.wait_for_superstep(40)
    job.crash_in_pod(1)
    serial = run_serial(*arguments, tmp_path / "serial")
    assert job.finish().digest == serial.digest
    assert job.status()["pods"][1]["rollbacks"] > 0
    check_merewether(tmp_path / "out", cases)


def test_environment_agency_test_4(forecast, cases, time_step):
    out, steps = forecast("ea-test4")
    assert steps == 36_000 if time_step == "given" else steps <= 21_500
    peaks = np.loadtxt(cases / "ea-test4" / "gauges.csv", delimiter=",", skiprows=1, usecols=3)
    reference = np.loadtxt(
        cases / "ea-test4" / "reference-acc-1m-every-600s.csv", delimiter=",", skiprows=1
    )
    for number, peak in enumerate(peaks, 1):
        times, depths = gauge_series(out, f"g{number}", "depth")
        assert times.tolist() == list(range(0, 18_001, 60))
        assert abs(depths.max() - peak) <= 0.01, number
        errors = np.interp(reference[:, 0], times, depths) - reference[:, number]
        assert np.sqrt(np.mean(errors**2)) < 0.01, number
    assert final_balance(out)["inflow"] == pytest.approx(285_000, rel=1e-4)
