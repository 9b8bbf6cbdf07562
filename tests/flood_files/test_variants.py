"""A repeat, a setting or a member gives what the same edit to the scenario would."""

import copy
import random
import subprocess

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab
from flood_scenarios import read_raster, read_table
from local_cluster import PATIENCE_SECONDS, program, run

GRID = Grid(12, 8, 10)


@pytest.fixture
def lab(tmp_path):
    (tmp_path / "rivers.csv").write_text("time,Rhine (m3/s),Meuse (m3/s)\n0,4,2\n600,8,1\n")
    (tmp_path / "more, rivers.csv").write_text("time,Rhine (m3/s),Meuse (m3/s)\n0,16,3\n600,2,9\n")
    (tmp_path / "tide.csv").write_text("0,0\n600,0.5\n")
    return Lab(tmp_path)


def delta():
    def river(name, y):
        return {
            "name": name,
            "x": 105,
            "y": y,
            "discharge": {"file": "../rivers.csv", "column": 2 if name == "Rhine" else 3},
        }

    return dict(
        terrain=0.02 * GRID.x - 1,
        manning=0.03,
        duration=300,
        inflow=[river("Rhine", 15), river("Meuse", 45), river("Rhine", 65)],
        level=[{"edge": "west", "level": "../tide.csv", "offset": 0.25}],
    )


def forecast(lab, keys, *options):
    file = lab.write(GRID, **keys)
    return run(program("polder-flood"), file, "--out", file.parent / "out", *options)


def sets(settings):
    return [word for setting in settings for word in ("--set", setting)]


@pytest.mark.parametrize(
    "settings",
    [
        ["inflow.1.discharge=0"],
        ["inflow.1.discharge.column=3", "inflow.2.discharge.column=2"],
        ["inflow.3.factor=2", "level.offset=1"],
        ["level.offset="],
        ["duration=200"],
        ["duration=500"],
    ],
)
def test_a_repeat_follows_its_scenario(lab, settings):
    first, due = forecast(lab, delta()), forecast(lab, delta(), *sets(settings))
    (lab.folder / "rivers.csv").unlink()
    record = lab.folder / "1/out/forcing_used.csv"
    assert (
        forecast(lab, delta(), "--repeat", record, *sets(settings)).digest
        == due.digest
        != first.digest
    )


@pytest.mark.parametrize(
    "setting, message",
    [
        ("inflow.discharge=../more, rivers.csv", "has no ../more, rivers.csv"),
        ("inflow.discharge.unit=cfs", "unit=cfs"),
        ("duration=900", "ends at 600 s"),
        ("inflow.2.factor=1", "wiped out"),
    ],
)
def test_a_repeat_refuses_what_its_record_cannot_give(lab, setting, message):
    keys = delta()
    keys["inflow"][1]["factor"] = 0
    assert forecast(lab, keys).digest
    result = forecast(
        lab, keys, "--repeat", lab.folder / "1/out/forcing_used.csv", "--set", setting
    )
    assert result.status == 1 and message in result.stderr


@pytest.mark.parametrize("seed", range(8))
def test_settings_in_any_order_are_edits_to_the_scenario(lab, seed):
    draw, edited, settings = random.Random(seed), copy.deepcopy(delta()), []
    for chosen, numbers in ("", [0, 1, 2]), ("Rhine.", [0, 2]), ("2.", [1]):
        values = {
            "factor": draw.randint(2, 9),
            "discharge": draw.choice(["../rivers.csv", "../more, rivers.csv"]),
            "discharge.unit": draw.choice(["cfs", "m3/s"]),
        }
        for key in draw.sample(sorted(values), 2):
            settings.append(f"inflow.{chosen}{key}={values[key]}")
            for section in (edited["inflow"][number] for number in numbers):
                if key == "factor":
                    section[key] = values[key]
                else:
                    section["discharge"]["file" if key == "discharge" else "unit"] = values[key]
    draw.shuffle(settings)
    due = forecast(lab, edited).digest
    assert forecast(lab, delta(), *sets(settings)).digest == due
    assert forecast(lab, edited, "--repeat", lab.folder / "1/out/forcing_used.csv").digest == due


def ensemble(lab, file, jobs):
    (lab.folder / "members.csv").write_text("name,manning\nsmooth,0.03\nrough,0.05\n")
    files = file, lab.folder / "members.csv", "--out", lab.folder / "all"
    return (
        program("polder-flood-ensemble"),
        *files,
        "--",
        "--shape",
        "1",
        "--dir",
        lab.folder / jobs,
    )


def test_an_ensemble_does_not_combine_the_members_of_another(lab):
    monday, tuesday = (lab.write(GRID, **delta(), initial_level=level) for level in (3, 0))
    for file, jobs, runs in (monday, "a", 2), (tuesday, "b", 2), (monday, "a", 2), (monday, "a", 0):
        result = run(*ensemble(lab, file, jobs))
        assert result.status == 0 and result.stdout.count("digest") == runs, result.stderr
    assert np.all(read_raster(lab.folder / "all/probability_1m.tif") == 1)


def test_all_members_have_one_version_of_an_input(lab):
    command = ensemble(lab, lab.write(GRID, **delta()), "jobs")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert any("member 2 of 2" in line for line in process.stderr)
        (lab.folder / "more, rivers.csv").rename(lab.folder / "rivers.csv")
        said = process.communicate(timeout=PATIENCE_SECONDS)[1]
    assert process.returncode == 0, said
    tables = [read_table(path) for path in lab.folder.glob("all/members/*/balance.csv")]
    assert len(tables) == 2 and len({table[-1]["inflow"] for table in tables}) == 1
