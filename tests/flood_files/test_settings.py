"""Mistakes come all at once, and factors, members and --set give what an edited file gives."""

import numpy as np
import pytest
import xarray

from flood_scenarios import NORTH, WEST, final_balance
from local_cluster import program, run
from small_flood import INFLOW, Folder, gauge

TIDE = '[[level]]\nedge = "west"\nlevel = 0.75\n'
RAIN = "[[rain]]\nrate = 40\n"
MEMBERS = np.random.default_rng(1).integers(0, 60, (3, 2, 4, 5)).astype(float)


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def again(folder, *arguments):
    scenario = folder.path / "scenario.toml"
    return run(program("polder-flood-serial"), *arguments, scenario, "--out", folder.path / "again")


def with_settings(folder, *settings):
    return again(folder, *(word for setting in settings for word in ("--set", setting)))


def write_grids(path, rates, dimension="realization", numbers=None):
    axes = {
        "time": ("time", [0, 30], {"units": "s"}),
        "y": NORTH + 20 - 40 * np.arange(4),
        "x": WEST - 20 + 40 * np.arange(5),
    }
    names = (dimension, *axes)[-rates.ndim :]
    axes |= {dimension: numbers} if numbers else {}
    grids = xarray.Dataset({"rain": (names, rates, {"units": "mm/h"})}, axes)
    grids.to_zarr(path) if path.suffix == ".zarr" else grids.to_netcdf(path)


def test_every_mistake_is_listed_once(folder):
    (folder.path / "q.csv").write_text("0,1\n60,lots\n90,2\n")
    sections = '[[inflow]]\nx = 1\ny = 2\ndischarge = "q.csv"\n[[rain]]\nrat = 4\nboxx = 1\n'
    result = folder.run(sections + gauge(x=0), manning=25, hazzard='"UK"', gauge_every=-1)
    places = result.stderr.splitlines()
    expected = [f"scenario.toml:{line}:" for line in (5, 2, 4, 6, 11, 12, 13)] + ["q.csv:2:"]
    assert result.status == 1 and len(places) == len(expected), result.stderr
    assert all(place in result.stderr for place in expected), result.stderr


def test_a_mistake_brings_no_others_with_it(folder):
    (folder.path / "q.csv").write_text("0,1\n60,2\n")
    sections = INFLOW.replace("= 50\n", '= "q.csv"\n') + TIDE + gauge() + "[[rain]]\nrate = -1\n"
    lines = folder.run(sections, terrain='"none.tif"', duration='"1 h"').stderr.splitlines()
    assert len(lines) == 3
    assert "none.tif" in lines[0] and "duration" in lines[1] and "negative" in lines[2]


@pytest.mark.parametrize("form", ["{}", '"s.csv"', '{{ file = "s.csv", live = true }}'])
@pytest.mark.parametrize("section, value", [(INFLOW, 50), (TIDE, 0.75), (RAIN, 40)])
def test_a_factor_comes_before_an_offset(folder, section, value, form):
    expected = folder.run(section).digest
    raw = (value - 0.25) / 2
    (folder.path / "s.csv").write_text(f"0,{raw}\n60,{raw}\n")
    adjusted = section.replace(f"= {value}\n", f"= {form.format(raw)}\nfactor = 2\noffset = 0.25\n")
    assert folder.run(adjusted).digest == expected
    assert again(folder, "--repeat", folder.out / "forcing_used.csv").digest == expected


def test_a_discharge_stops_at_zero_and_a_percentage_is_refused(folder):
    folder.outcome(INFLOW + "offset = -80\n")
    assert final_balance(folder.out)["inflow"] == 0
    assert "scenario.toml:10: factor is from 0" in folder.refusal(INFLOW + "factor = 120\n")


@pytest.mark.parametrize(
    "name, dimension, numbers, member",
    [("e.nc", "number", [1, 2, 3], 2), ("e.zarr", "realization", None, 1)],
)
def test_a_member_of_grids_with_a_factor(folder, name, dimension, numbers, member):
    write_grids(folder.path / "one.nc", MEMBERS[1] * 2)
    write_grids(folder.path / name, MEMBERS, dimension, numbers)
    expected = folder.run('[[rain]]\nrate = "one.nc"\n').digest
    assert "no dimension of members" in with_settings(folder, "rain.rate.member=1").stderr
    assert "member = 1 }" in folder.refusal(f'[[rain]]\nfactor = 2\nrate = "{name}"\n')
    assert with_settings(folder, f"rain.rate.member={member}").digest == expected
    assert "no one member 7. Its members are" in with_settings(folder, "rain.rate.member=7").stderr


def test_settings_reach_keys_and_sections(folder):
    edited = INFLOW + "factor = 2\noffset = 1\n" + INFLOW + "factor = 3\noffset = 1\n"
    expected = folder.run(edited, manning=0.06, duration=40).digest
    folder.run(INFLOW + INFLOW + 'name = "Old Rhine"\n', terrain='"none.tif"', initial_level=1)
    settings = "manning=0.06 duration=40 terrain=dem.tif initial_level= inflow.offset=1".split()
    result = with_settings(folder, *settings, "inflow.1.factor=2", "inflow.Old Rhine.factor = 3")
    assert result.digest == expected


def test_a_wrong_setting_is_named(folder):
    folder.run()
    wrong = "maning=0.1 duration=1,5 inflow.2.factor=1 rain.factor=2 inflow.Rhine.x=1 inflow.fact=2"
    lines = with_settings(folder, *wrong.split()).stderr.splitlines()
    assert len(lines) == 6
    assert all(any(f"--set {one}: " in line for line in lines) for one in wrong.split())
