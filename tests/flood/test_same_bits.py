"""However a forecast is cut up, it has the bits of a plain serial loop."""

import functools
import math
import re

import numpy as np
import pytest

from flood_scenarios import NORTH, WEST, write_raster
from local_cluster import program, run

# Neither number divides evenly by any shape or interval below.
BASIN = ("--synthetic", "basin", "--cells", 211, "--steps", 613, "--seed", 5)
WET = ("--synthetic", "wet", "--cells", 157, "--steps", 211)


def serial_digest(*arguments):
    return run(program("polder-flood-serial"), *arguments).digest


# Not for runs with files, since a later test may get a folder of the same name.
made_up_digest = functools.cache(serial_digest)


@pytest.fixture
def cluster_digest(start_job):
    def digest(shape, *arguments):
        pods = math.prod(map(int, shape.split("x")[:-1]))
        options = f"--shape {shape} --local {pods} --protect off"
        return start_job(options, program("polder-flood"), *arguments).finish().digest

    return digest


@pytest.mark.parametrize("every", [1, 37, 500])
@pytest.mark.parametrize("shape", ["1", "2x3", "3x5", "4x6", "2x2x4"])
def test_any_shape_and_interval(cluster_digest, shape, every):
    assert cluster_digest(shape, *BASIN, "--exchange-every", every) == made_up_digest(*BASIN)


@pytest.mark.parametrize("options", [(), ("--exchange-every", 20)])
def test_neighbours_on_all_sides(cluster_digest, options):
    assert cluster_digest("9x2", *WET, *options) == made_up_digest(*WET)


@pytest.mark.parametrize("cells", [1, 3, 7])
def test_more_workers_than_rows(cluster_digest, cells):
    tiny = ("--synthetic", "basin", "--cells", cells, "--steps", 40)
    assert cluster_digest("4x6", *tiny, "--exchange-every", 3) == made_up_digest(*tiny)


def test_every_vector_width(cluster_digest):
    usage = run(program("polder-flood-serial"), "--help").stdout
    names = re.findall(r"--instruction-set \S*\{(.*)\}", usage)[0].split(",")
    assert len(names) > 1
    for name in names:
        digest = cluster_digest("2x3", *BASIN, "--exchange-every", 37, "--instruction-set", name)
        assert digest == made_up_digest(*BASIN), name


def write_scenario(folder):
    """A dry slope with a hole in it, every kind of forcing, and no time step."""
    rows = [
        " ".join(
            "-9999" if abs(row - 20) < 3 and abs(column - 30) < 4 else f"{height:.3f}"
            for column in range(70)
            for height in [3 - 0.05 * column + 0.2 * math.sin(row / 3) * math.cos(column / 4)]
        )
        for row in range(53)
    ]
    header = "ncols 70\nnrows 53\nxllcorner 0\nyllcorner 0\ncellsize 5\nNODATA_value -9999\n"
    (folder / "dem.asc").write_text(header + "\n".join(rows) + "\n")
    (folder / "scenario.toml").write_text(
        """
        terrain = "dem.asc"
        manning = 0.03
        duration = 333
        gauge_every = 7
        inflow = [{box = [100, 60, 250, 200], discharge = 30}]
        rain = [{rate = 50}]
        level = [{edge = "east", level = 0.4}]
        outflow = [{edge = "north"}]
        gauge = [{name = "a", x = 176, y = 131}, {name = "b", x = 300, y = 40}]
        """
    )
    return folder / "scenario.toml"


@pytest.mark.parametrize("shape, every", [("1", 500), ("4x3", 11), ("3x2", 700)])
def test_results_with_a_chosen_time_step(cluster_digest, tmp_path, shape, every):
    scenario, serial, cluster = write_scenario(tmp_path), tmp_path / "serial", tmp_path / "cluster"
    digest = cluster_digest(shape, scenario, "--out", cluster, "--exchange-every", every)
    assert digest == serial_digest(scenario, "--out", serial)
    files = [*serial.glob("*.csv"), *serial.glob("*.tif")]
    assert len(files) >= 5
    for file in files:
        assert (cluster / file.name).read_bytes() == file.read_bytes(), file.name


def test_breaches_that_face_every_way(cluster_digest, tmp_path):
    y, x = np.mgrid[-50:50, -200:200]
    ring = (abs(np.hypot(y, x) - 30) < 1.5) & (np.sin(7 * np.arctan2(y, x)) < 0.9)
    write_raster(tmp_path / "bed.tif", 3.0 * ring, (WEST, 2, 0, NORTH, 0, -2))
    write_raster(tmp_path / "lake.tif", 2.0 * (np.hypot(y, x) < 28), (WEST, 2, 0, NORTH, 0, -2))
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        'terrain = "bed.tif"\ninitial_depth = "lake.tif"\nmanning = 0.03\nduration = 10\n'
    )
    digest = cluster_digest("3x2", scenario, "--out", tmp_path / "cluster")
    assert digest == serial_digest(scenario, "--out", tmp_path / "serial")


def test_an_unstable_time_step_ends_the_job_with_advice(start_job, tmp_path):
    scenario = write_scenario(tmp_path)
    scenario.write_text("time_step = 5\n" + scenario.read_text())
    options = "--shape 2x2 --local 2 --protect off"
    result = start_job(options, program("polder-flood"), scenario, "--out", tmp_path).finish()
    assert result.status == 1
    assert "set time_step = " in result.stderr
