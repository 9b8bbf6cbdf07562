"""Series, ratings and tables of members are read as they were meant, or refused by name."""

import random

import pytest

from flood_scenarios import read_table
from local_cluster import program, run
from small_flood import Folder

SETTINGS = {"start": "2024-07-01T12:00:00Z", "time_zone": '"UTC"'}
LEVEL = '[[level]]\nedge = "west"\nlevel = { file = "t.csv", column = "level" }'
WIND = '[[wind]]\nspeed = "t.csv"\ndirection = "t.csv"'
SPEED = '[[wind]]\ndirection = 0\nspeed = "t.csv"'
DIRECTION = '[[wind]]\nspeed = 5\ndirection = "t.csv"'
PRESSURE = '[[level]]\nedge = "west"\nlevel = 1\nreference_pressure = 1000\n'
PRESSURE += '[[pressure]]\npressure = "t.csv"'
RATING = '[[outflow]]\nedge = "east"\nrating = "t.csv"'


@pytest.fixture
def folder(tmp_path):
    return Folder(tmp_path)


def value_at_start(folder, sections, text):
    (folder.path / "t.csv").write_text(text)
    result = folder.run(sections, **SETTINGS)
    assert result.status == 0, result.stderr
    rows = read_table(folder.out / "forcing_used.csv")
    return [float(row["value"]) for row in rows if (row["name"], row["time"]) == ("t.csv", "0")]


DATES = {
    "YEAR MO DY HR": "2024 7 1 {}",
    "YYYYMMDD hour": "20240701 {}",
    "year month day hour": "2024.0 7.0 1.0 {}.0",
    "date hour": "20240701 {:02}",
    "day month year hour minute": "1 7 2024 {} 0",
    "Jahr Monat Tag Stunde": "2024 07 01 {:02}",
    "#YY MM DD hh mm": "2024 07 01 {:02} 00",
    "year month day time": "2024 7 1 {}:00",
}


@pytest.mark.parametrize("labels", DATES)
def test_a_date_in_columns_of_numbers_is_joined(folder, labels):
    rows = [f"{DATES[labels].format(hour)} {hour / 8}" for hour in range(24)]
    for gap in random.Random(labels).sample(",;\t ", 2):
        text = "\n".join([f"{labels} level", *rows]).replace(" ", gap)
        assert value_at_start(folder, LEVEL, text) == [1.5], text


BUOY = """#YY  MM DD hh mm WDIR WSPD GST   PRES
#yr  mo dy hr mn degT m/s  m/s    hPa
2024 07 01 11 50 251  7.1  9.3 1012.3
2024 07 01 12 00 254  7.5  9.1 1012.1
2024 07 01 12 10 259  7.7  9.8 1011.8
"""
STEADY = "time,speed (m/s),direction (degrees)\n2024-07-01T12:00Z,5,270\n2024-07-01T13:00Z,6,270"


@pytest.mark.parametrize(
    "sections, text, values",
    [
        (WIND, BUOY, [7.5, 254]),
        (WIND, STEADY, [5, 270]),
        (WIND, STEADY.replace("Z", ""), [5, 270]),
        (SPEED, "time,North Pier speed (m/s)\n0,5\n60,6", [5]),
        (SPEED, "time(s)    wind speed(m/s)\n0\t5\n60\t6", [5]),
        (SPEED, "time (s) wind speed (m/s)\n0\t5\n60\t6", [5]),
        (PRESSURE, "-20,1001\n-10,1000.4\n0,999.9\n30,1000.3\n60,1001", [999.9]),
        (PRESSURE, "-60,1013\n-30,1013\n0,999\n30,1013\n60,1013", [999]),
        (LEVEL, f"time,level,remark\n0,1,{'a#1' * 200_000}\n60,1,b", [1]),
    ],
    ids=lambda value: str(value)[:20],
)
def test_an_ordinary_series_is_read(folder, sections, text, values):
    assert sorted(value_at_start(folder, sections, text)) == pytest.approx(values)


@pytest.mark.parametrize(
    "sections, text, message",
    [
        (LEVEL, "YEAR,MO,DY,HR,level\n2019,3,9,0,1\n2019,3,9,1,1", "the series ends"),
        (LEVEL, "YEAR,DOY,HR,level\n2024,183,0,1\n2024,183,1,1", "parts of a date"),
        (LEVEL, "year,month,day,time,level\n2024,7,1,0,1\n2024,7,1,100,1", "t.csv:"),
        (WIND, "time,wind,direction\n0,20,W\n60,20,W", '"W" is not a number'),
        (LEVEL, "anno,mese,giorno,hour,level\n2024,7,1,0,1\n2024,7,1,1,1", "parts of a date"),
        (SPEED, "time,wind_speed_80m (m/s)\n0,9\n60,9", "is not the wind speed"),
        (PRESSURE, "0,1025\n40,999.9\n60,1025", "t.csv:2: 999.9 looks like a mark"),
        (PRESSURE, "0,1025\n20,1024\n40,999\n60,1025", "t.csv:3: 999 looks like a mark"),
        (WIND, "0,20,W\n60,20,W", '"W" may be the direction'),
        (DIRECTION, "time,wind_to_direction (degrees)\n0,90\n60,90", "whence it blows"),
        (DIRECTION, "time,Wind Dir (10s deg)\n0,27\n60,27", 'unit = "10 deg"'),
        (SPEED, "time,gust (m/s)\n0,9\n60,9", "is not the wind speed"),
        ('[[wind]]\nnorth = 0\neast = "t.csv"', "time,v10\n0,9\n60,9", "is not the eastward"),
        (
            SPEED,
            "t,speed (kt)\n-20,16\n-10,28\n0,40\n10,52\n20,60\n30,99\n40,63\n60,55",
            "7: 99 looks like a mark",
        ),
        (PRESSURE, "0,1025\n20,1025.1\n40,999.9\n60,1025", "t.csv:3: 999.9 looks like a mark"),
        (RATING, "level (m),discharge (mgd)\n0,0\n2,90", "US or imperial"),
        (RATING, "level (m above gauge datum),discharge (m3/s)\n0,0\n2,9", "gauge's own zero"),
        (RATING, f"level ({'m ' * 200_000}),discharge (m3/s)\n0,0\n2,9", "t.csv:1: "),
        ("a" + ".a" * 200_000 + " = 1", "", "dots outside numbers"),
        ("1" + ".1" * 200_000 + " = 1", "", "dots outside numbers"),
    ],
    ids=lambda value: value[:20],
)
def test_what_would_be_misread_is_refused(folder, sections, text, message):
    (folder.path / "t.csv").write_text(text)
    assert message in folder.refusal(sections, **SETTINGS)


def test_a_rating_may_say_whose_gallons_it_has(folder):
    def outflow(unit, discharge):
        (folder.path / "t.csv").write_text(f"level (m),discharge ({unit})\n0,0\n2,{discharge}")
        assert folder.run(RATING, initial_level=2).status == 0
        return float(read_table(folder.out / "balance.csv")[-1]["outflow"])

    assert outflow("US mgd", 100) == pytest.approx(outflow("m3/s", 4.38126), rel=1e-4)
    assert outflow("0.0526168 m3/s", 100) == pytest.approx(outflow("m3/s", 5.26168), rel=1e-4)


@pytest.mark.parametrize(
    "clock, form",
    [("98:00:", ""), ("18:00:x", ""), ("18", "%T"), ("x", "%r"), ("9" * 30, "%0S"), ("1:", "%X")],
)
def test_a_time_that_lacks_its_seconds_is_refused(folder, clock, form):
    (folder.path / "t.csv").write_text(f"time,level\n2024-07-01 {clock},1\n2024-07-02 {clock},1")
    sections = LEVEL.replace(" }", f', date_format = "%F {form}" }}' if form else " }")
    assert "date_format" in folder.refusal(sections, **SETTINGS)


def test_a_field_of_a_date_format_is_no_wider_than_an_int(folder):
    (folder.path / "t.csv").write_text("time,level\n2024-07-01,1\n2024-07-02,1")
    sections = LEVEL.replace(" }", f', date_format = "%{2**32 + 4}Y-%m-%d" }}')
    assert "does not fit date_format" in folder.refusal(sections, **SETTINGS)


def test_a_direction_may_be_in_tens_of_degrees(folder):
    sections = DIRECTION.replace('"t.csv"', '{ file = "t.csv", unit = "10 deg" }')
    assert value_at_start(folder, sections, "0,27\n60,27") == pytest.approx([270])


@pytest.mark.parametrize(
    "rows, message",
    [
        ("a;8;0,5\nb;1.200;1", ':3: "1.200" could be thousands'),
        ("a;8;0.5\nb;1,200;1", ':3: "1,200" could be thousands'),
        ("control;8;1\n# 1;9;1", ':3: "# 1" could name a member'),
        ("control;8;1\n#1;9;1", ':3: "#1" could name a member'),
        ("a;8;0,5\nb;1,200;1\n# c;9;1\n#note\nrun #1;9;1", ""),
    ],
)
def test_no_member_is_dropped_or_changed(folder, rows, message):
    folder.run()
    (folder.path / "m.csv").write_text("name;inflow.discharge;inflow.factor\n" + rows)
    files = folder.path / "scenario.toml", folder.path / "m.csv"
    result = run(program("polder-flood-ensemble"), *files, "--check")
    assert result.status == bool(message) and message in result.stderr, result.stderr
