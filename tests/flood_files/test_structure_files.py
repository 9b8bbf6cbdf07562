"""Structures, as a GIS saves them and as people type them, are read rightly or refused by name."""

import json

import pytest

from flood_scenarios import NORTH, UTM, WEST, read_table
from local_cluster import run
from small_flood import INFLOW, Folder

POINTS = [[WEST + 41, NORTH + 30], [WEST + 62, NORTH - 38], [WEST + 48, NORTH - 120]]
CRESTS = [1.25, 1.5, 1.125]
ENDS = f"from = [{WEST + 5}, {NORTH - 5}]\nto = [{WEST + 85}, {NORTH - 5}]\n"
BOX = f"box = [{WEST + 40}, {NORTH - 50}, {WEST + 70}, {NORTH - 20}]\n"


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def write_lines(folder, kind="LineString", points=POINTS, epsg=UTM, **fields):
    feature = {
        "type": "Feature",
        "properties": fields,
        "geometry": {"type": kind, "coordinates": points},
    }
    crs = {"crs": {"type": "name", "properties": {"name": f"EPSG:{epsg}"}}} if epsg else {}
    path = folder.path / "lines.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "features": [feature]} | crs))
    return path


def flows(folder, sections):
    result = folder.run(INFLOW + "[[levee]]\n" + sections, duration=200)
    assert result.status == 0, result.stderr
    return [float(row["discharge"]) for row in read_table(folder.out / "structures.csv")]


def assert_as_typed(folder, sections, crest=1.25):
    expected = flows(folder, f"points = {POINTS}\ncrest = {crest}\n")
    assert max(expected) > 10 and flows(folder, sections) == pytest.approx(expected, abs=1e-3)


@pytest.mark.parametrize(
    "name, options",
    [
        ("l.gpkg", []),
        ("l.shp", ["-nlt", "MULTILINESTRING25D"]),
        ("l.gpkg", ["-t_srs", "EPSG:4326"]),
        ("l.csv", ["-lco", "GEOMETRY=AS_WKT", "-lco", "SEPARATOR=SEMICOLON"]),
    ],
)
def test_a_file_gives_crests_in_a_field_or_as_heights(folder, name, options):
    source = write_lines(folder, points=[[*xy, z] for xy, z in zip(POINTS, CRESTS)], Crest=1.25)
    assert run("ogr2ogr", folder.path / name, source, *options).status == 0
    assert_as_typed(folder, f'file = "{name}"\ncrest = "crest"\n')
    assert_as_typed(folder, f'file = "{name}"\ncrest = 1.25\n')
    assert_as_typed(folder, f'file = "{name}"\n', CRESTS)


def test_geojson_with_no_system_may_be_on_the_terrain_s_map(folder):
    write_lines(folder, epsg=None)
    assert_as_typed(folder, 'file = "lines.geojson"\ncrest = 1.25\n')


def test_a_field_that_names_another_unit_needs_it_stated(folder):
    write_lines(folder, crest_cm=125)
    message = folder.refusal('[[levee]]\nfile = "lines.geojson"\ncrest = "crest_cm"\n')
    assert_as_typed(folder, 'crest = "crest_cm"\n' + message[message.index("file = {") :])


@pytest.mark.parametrize(
    "lines, crest, message",
    [
        (
            {"top": 2},
            None,
            'has no heights. Give crest as a level in metres, or as one of the fields "top"',
        ),
        ({"top": 2}, '"crest"', 'scenario.toml:7: lines.geojson has no field "crest"'),
        ({"top": None}, '"top"', 'lines.geojson, feature 0: its top is ""'),
        ({"top": -999}, '"top"', "feature 0: -999 is no level of a crest"),
        ({"kind": "Point", "points": POINTS[0]}, 2, "feature 0: it is a point"),
        ({"epsg": UTM + 1}, 2, "scenario.toml:6: this runs between no two cells"),
    ],
)
def test_lines_that_cannot_be_meant_are_refused(folder, lines, crest, message):
    write_lines(folder, **lines)
    assert message in folder.refusal(
        '[[levee]]\nfile = "lines.geojson"\n' + f"crest = {crest}" * bool(crest)
    )


@pytest.mark.parametrize(
    "sections, message",
    [
        (
            f"[[weir]]\npoints = {POINTS}\ncrest = [1, 2]",
            ":7: give one crest, or one for each of the 3",
        ),
        (f"[[weir]]\npoints = {POINTS}\ncrest = -0.5", ":7: its crest is nowhere above the ground"),
        (f"[[weir]]\npoints = {POINTS}\ncrest = 2\ncoefficient = 3.1", ":8: coefficient is C of"),
        (f"[[culvert]]\n{ENDS}diameter = 600", ":8: diameter is in metres"),
        (f"[[culvert]]\n{ENDS}width = 2", ':5: [[culvert]] needs the key "height"'),
        (
            f"[[pump]]\n{ENDS}discharge = 1\nstart_level = 1\nstop_level = 2",
            ":10: stop_level must be",
        ),
        (f"[[pump]]\n{ENDS.replace('85', '06')}discharge = 1", ":7: from and to lie in one cell"),
        (
            f"[[pump]]\nfrom = {POINTS[1]}\nto = [{WEST + 95}, {NORTH - 25}]\ndischarge = 1",
            ":7: the terrain has only NODATA",
        ),
        (
            f'[[pump]]\n{ENDS}discharge = 1\nname = "a"\n' * 2,
            ':14: there is already a structure named "a"',
        ),
        (f"[[breach]]\n{BOX}duration = 60\nbottom = 0", ":5: a breach needs a start, or a level"),
        (
            f"[[breach]]\n{BOX}duration = 60\nbottom = 2\nstart = 0",
            ":8: no ground or crest in its box",
        ),
    ],
)
def test_a_mistake_is_refused_with_its_line(folder, sections, message):
    assert "scenario.toml" + message in folder.refusal(sections)


def test_a_breach_may_start_at_a_date(folder):
    breach = f"[[breach]]\n{BOX}duration = 0\nbottom = 0\nstart = 2024-01-31T19:00:30+01:00\n"
    folder.outcome(breach, start="2024-01-31T18:00:00Z")
    assert [row["opened"] for row in read_table(folder.out / "structures.csv")] == [
        "",
        "",
        "30",
        "30",
    ]
    folder.outcome()
    assert not (folder.out / "structures.csv").exists()
