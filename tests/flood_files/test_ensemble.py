"""polder-flood-ensemble: its table, its probabilities, and what faults and stops do to it."""

import signal

import numpy as np
import pytest
import xarray

from flood_scenarios import NODATA, read_raster, read_table
from local_cluster import program, run, wait_until
from small_flood import GROUND, INFLOW, Folder, gauge

LAKES = "name,weight,initial_level\nlow,1,0.5\nmiddle,2,\nhigh,1,1.5\n"


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def command(folder, table):
    (folder.path / "members.csv").write_text(table)
    files = folder.path / "scenario.toml", folder.path / "members.csv"
    return program("polder-flood-ensemble"), *files, "--out", folder.path / "all"


def test_still_lakes_have_known_probabilities(folder):
    folder.run(
        gauge('"Mill #2, weir"') + "warning_level = 1.1\n", initial_level=1.25, netcdf="true"
    )
    result = run(*command(folder, LAKES), "--depth", 1, "--depth", 0.25)
    assert result.status == 0, result.stderr
    out = folder.path / "all"
    for depth in 0.25, 1:
        shares = [
            weight * (level - GROUND >= depth) for level, weight in [(0.5, 1), (1.25, 2), (1.5, 1)]
        ]
        expected = np.where(GROUND == NODATA, NODATA, sum(shares) / 4)
        np.testing.assert_array_equal(read_raster(out / f"probability_{depth}m.tif"), expected)
        in_netcdf = xarray.open_dataset(out / "ensemble.nc")[f"probability_{depth}m"]
        np.testing.assert_array_equal(in_netcdf.fillna(NODATA), expected)
    for name, of_member in ("greatest_depth",) * 2, ("earliest_arrival", "arrival_time"):
        highest = read_raster(out / f"members/high/{of_member}.tif")
        np.testing.assert_array_equal(read_raster(out / f"{name}.tif"), highest)
    last = read_table(out / "gauges.csv")[-1]
    levels = [float(last[column]) for column in ("least", "median", "greatest")]
    assert levels == [max(0.5, GROUND[1, 3]), 1.25, 1.5]
    [warning] = read_table(out / "warnings.csv")
    assert list(warning.values()) == ["0", "Mill #2, weir", "1.1", "0.75"]

    pixels = read_raster(out / "map.png").T.astype(int)
    in_lowest_class = abs(pixels - (0xFD, 0xE7, 0x9A)).max(axis=2) < 20
    assert 0 < in_lowest_class.sum() < 2000  # only its key, since no cell has under 25%

    # Only the member that has changed runs again.
    result = run(*command(folder, LAKES.replace(",", ";").replace("1.5", "1,75")))
    assert result.status == 0 and result.stdout.count("digest") == 1
    assert read_raster(out / "greatest_depth.tif")[0, 0] == 1.75 - GROUND[0, 0]
    assert not (out / "probability_0.25m.tif").exists()


@pytest.mark.parametrize(
    "table, messages",
    [
        ("inflow.factor\n1\n", ['a column "name"']),
        (
            "name,weight\na,0\n../b,1\nc,1\nC,1\nd\ne,1,5\n",
            [f".csv:{n}: " for n in (2, 3, 5, 6, 7)],
        ),
        ("name,inflow.factor\na,much\nb,1\nc,200\n", ["csv:2: inflow.factor", "csv:4: inflow"]),
        ("name,duration\na,40\nb,20\n", ["member b: all members must have the same"]),
    ],
)
def test_all_mistakes_come_before_any_run(folder, table, messages):
    folder.run()
    result = run(*command(folder, table))
    assert result.status == 1 and len(result.stderr.splitlines()) == len(messages)
    assert all(message in result.stderr for message in messages), result.stderr
    assert not (folder.path / "all").exists()


def test_a_member_that_fails_leaves_no_probabilities_and_stops_no_other(folder):
    folder.run()
    result = run(*command(folder, "name,time_step\nunstable,20\nsound,0.1\n"))
    assert result.status == 1 and "these members have failed: unstable." in result.stderr
    assert (folder.path / "all/members/sound/map.png").exists()
    assert not list(folder.path.glob("all/*.*"))


def test_a_crash_and_a_stop_change_no_byte(folder, start_job):
    sections = INFLOW + '[[outflow]]\nedge = "east"\nslope = 0.01\n' + gauge()
    folder.run(sections, gauge_every=1000)
    table = "name,inflow.factor,time_step\nfirst,0.5,\nsecond,1,0.04\nthird,2,\n"
    ensemble = *command(folder, table), "--set", "duration=2000"
    assert run(*ensemble).status == 0
    calm = (folder.path / "all").rename(folder.path / "calm")

    def start():
        """The second member's job, as the ensemble launches it."""
        options = f"--shape 3 --local 3 --spares 1 --dir {folder.path}/jobs"
        launch = "sh", "-c", f"exec {' '.join(map(str, ensemble))} -- {options}"
        (folder.path / "jobs").mkdir(exist_ok=True)
        return start_job("", directory=folder.path / "jobs/second", prefix=launch)

    job = start()
    wait_until(lambda: "member 2 of 3" in job.stderr, "the second member")
    job.wait_for_superstep(10)
    with job.held():
        job.crash_in_pod(0)
    job.wait_for(lambda status: status["pods"][0]["rollbacks"] > 0, "a rollback")
    job.launcher.send_signal(signal.SIGINT)
    result = job.finish()
    assert result.status == 75 and "member 3" not in result.stderr
    assert not (folder.path / "all/map.png").exists()

    resumed = start().finish()
    assert resumed.status == 0 and (result.stdout + resumed.stdout).count("digest") == 3
    for path in calm.glob("*.*"):
        assert path.read_bytes() == (folder.path / "all" / path.name).read_bytes()
