"""Levees as surveyors draw them, and wind tables as people label them."""

import json

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab

POINTS = [[200, y] for y in range(0, 501, 10)]
WAVERING = np.random.default_rng(1).uniform(212.3, 212.7, 251)
LINES = {
    "short": list(zip(POINTS, POINTS[1:]))[::-1],
    "short, twice": 2 * list(zip(POINTS, POINTS[1:])),
    "short, there and back": [*zip(POINTS, POINTS[1:]), *zip(POINTS[1:], POINTS)],
    "wavering": [np.c_[WAVERING, np.arange(0, 501, 2)].tolist()],
    "overlapping": [[[200, 0], [200, 214]], [[200, 211], [200, 500]]],
}


def breached(folder, lines):
    folder.mkdir(exist_ok=True)
    shapes = [{"type": "LineString", "coordinates": line} for line in lines]
    features = [{"type": "Feature", "properties": {}, "geometry": shape} for shape in shapes]
    file, grid = folder / "levee.json", Grid(20, 20, 25)
    file.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return Lab(folder).run(
        grid,
        terrain=0 * grid.x - 3,
        manning=0.02,
        initial_level=-1,
        duration=2500,
        level=[{"edge": "west", "level": 1.3}, {"edge": "east", "level": -1}],
        levee=[{"file": str(file), "crest": 3}],
        breach=[{"box": [150, 200, 250, 250], "start": 0, "duration": 0, "bottom": 0}],
    )


@pytest.mark.parametrize("kind", LINES)
def test_a_breach_in_a_surveyed_levee_passes_the_flow_of_its_length(tmp_path, kind):
    out = breached(tmp_path, LINES[kind])
    assert abs(out.structure("levee 1").values[-1]) == pytest.approx(1.705 * 50 * 1.3**1.5, 0.1)


@pytest.mark.parametrize("size", [1, 5])
def test_a_wavering_levee_is_the_same_in_stretches_of_any_order_and_direction(tmp_path, size):
    [line] = LINES["wavering"]
    stretches = [line[at : at + size + 1] for at in range(0, 250, size)]
    split = breached(tmp_path / "split", stretches[::2] + [one[::-1] for one in stretches[1::2]])
    assert split.depth == pytest.approx(breached(tmp_path / "whole", [line]).depth, abs=1e-3)


def blown(folder, labels, **wind):
    folder.mkdir()
    file, grid = folder / "table.csv", Grid(20, 4, 100)
    file.write_text(f"time (s),{labels[0]} (m/s),{labels[1]} (m/s)\n0,25,4\n600,25,4\n")
    for key, value in wind.items():
        if isinstance(value, dict):
            wind[key] = value | {"file": str(file)}
    keys = dict(terrain=0 * grid.x - 2, manning=0.02, initial_level=0, duration=600)
    return Lab(folder, "wind").run(grid, **keys, wind=[wind]).depth


def test_another_speed_is_not_taken_for_the_wind(tmp_path):
    with pytest.raises(Exception, match="column ="):
        blown(tmp_path / "run", ("wind", "storm speed"), speed={}, direction=270)


@pytest.mark.parametrize(
    "labels", [("wind_speed_east", "wind_speed_north"), ("U_east", "U_north"), ("v_x", "v_y")]
)
def test_the_axis_in_a_label_says_which_component_it_is(tmp_path, labels):
    wind = dict(east={"column": 2}, north={"column": 3})
    plain = blown(tmp_path / "plain", ("east", "north"), **wind)
    assert np.array_equal(blown(tmp_path / "run", labels, **wind), plain)
