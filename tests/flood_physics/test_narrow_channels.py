"""A channel between levees carries its water or is refused, at any angle, offset and bend.

The oracle knows nothing of faces: water can go from a cell's centre to the next one's if no drawn
line lies between them. `--flood-seed` gives more draws.
"""

import re

import numpy as np
import pytest
from scipy import ndimage

from flood_physics.lab import Grid, Lab
from flood_physics.test_structures_anywhere import OPEN, Dike
from local_cluster import program, run

GRID = Grid(28, 28, 25)
SHORE = 150


@pytest.fixture
def lab(tmp_path, seed, request):
    return Lab(tmp_path, f"{seed} {request.node.name}")


def cross(one, other):
    return one[..., 0] * other[..., 1] - one[..., 1] * other[..., 0]


def reached(lines, start):
    """The cells that are joined to those in `start`."""
    centres = np.stack([GRID.x, GRID.y], axis=-1)
    is_open = np.ones((2 * len(centres) - 1,) * 2, bool)
    is_open[1::2, 1::2] = False
    for faces, one, other in [
        (is_open[::2, 1::2], centres[:, :-1], centres[:, 1:]),
        (is_open[1::2, ::2], centres[:-1], centres[1:]),
    ]:
        for line in map(np.array, lines):
            for a, b in zip(line, line[1:]):
                faces &= (cross(b - a, one - a) * cross(b - a, other - a) > 0) | (
                    cross(other - one, a - one) * cross(other - one, b - one) > 0
                )
    bodies = ndimage.label(is_open)[0][::2, ::2]
    return np.isin(bodies, bodies[start])


class Canal(Dike):
    """It leads from a sea through dry land to a lake. Its first leg is straight."""

    def __init__(self, lab, width, bends):
        super().__init__(lab, GRID)
        steps = np.linspace(-SHORE, SHORE, bends + 2)
        turns = [0, 0] + [lab.pick(-70, 70) for _ in range(bends)]
        self.axis = np.stack([steps, turns], axis=-1)
        ways = np.diff(self.axis, axis=0)
        normals = ways[:, ::-1] * [-1, 1] / np.linalg.norm(ways, axis=1, keepdims=True)
        before, after = np.vstack([normals[:1], normals]), np.vstack([normals, normals[-1:]])
        mitres = (before + after) / (1 + (before * after).sum(axis=1, keepdims=True))
        mitres[-1] = [0, 1 / normals[-1, 1]]
        self.banks = [self.axis + side * width / 2 * mitres for side in (-1, 1)]
        self.walls = [self.on_map(bank) for bank in self.banks]
        self.shores = [
            self.on_map([bank[end], (bank[end][0], far)])
            for end in (0, -1)
            for bank, far in zip(self.banks, (-900, 900))
        ]
        self.sea, self.lake = self.along < -SHORE - 50, self.along > SHORE + 50

    def on_map(self, places):
        return [self.at(*place) for place in places]

    def scenario(self, lines, **keys):
        return {
            "terrain": 0 * self.along - 6,
            "manning": 0.02,
            "duration": 400,
            "level": [{"mask": 1.0 * self.sea, "level": 1}],
            "levee": [{"points": line, "crest": 20} for line in lines],
        } | keys


def refusal_or_results(lab, scenario):
    try:
        return None, lab.run(GRID, **scenario)
    except AssertionError as error:
        assert "close the channel" in str(error) or "too large to bring water" in str(error)
        return str(error), None


@pytest.mark.parametrize("draw", range(30))
def test_a_canal_is_refused_just_if_its_cells_are_no_chain(lab, draw):
    width = lab.pick(*[(3, 25), (20, 30), (25, 40)][draw % 3])
    canal = Canal(lab, width, bends=draw % 4)
    lines = canal.walls + canal.shores
    if draw % 2:
        lines = [
            [canal.shores[side][1], *canal.walls[side], canal.shores[2 + side][1]]
            for side in (0, 1)
        ]
    refusal, out = refusal_or_results(lab, canal.scenario(lines))
    assert bool(refusal) != reached(lines, canal.sea)[canal.lake].all(), refusal
    if out:
        assert out.peak[canal.lake].any()
    else:
        place = np.array(re.search(r"x = ([\d.]+), y = ([\d.]+)\.", refusal).groups(), float)
        axis = np.array(canal.on_map(canal.axis))
        course = np.concatenate(np.linspace(axis[:-1], axis[1:], 100))
        assert np.linalg.norm(course - place, axis=1).min() < 2 * GRID.cell


@pytest.mark.parametrize("draw", range(16))
def test_a_gate_before_a_bend_brings_water_or_is_refused(lab, draw):
    canal = Canal(lab, lab.pick(5, 36), bends=1 + draw % 2)
    gate = canal.on_map([bank[0] + (40, 0) for bank in canal.banks])
    lines = canal.walls + canal.shores
    _, out = refusal_or_results(lab, canal.scenario(lines, weir=[dict(points=gate, crest=OPEN)]))
    assert not out or out.peak[canal.lake].any()


@pytest.mark.parametrize("draw", range(12))
def test_an_inflow_in_a_canal_gets_to_its_mouth_or_is_refused(lab, draw):
    canal = Canal(lab, lab.pick(5, 40), bends=draw % 3)
    lines = [canal.walls[0][::-1] + canal.walls[1], *canal.shores]
    x, y = canal.at(-SHORE + 30, 0)
    scenario = canal.scenario(lines, inflow=[dict(x=x, y=y, discharge=100)])
    del scenario["level"]
    _, out = refusal_or_results(lab, scenario)
    assert not out or out.peak[canal.lake].any()


@pytest.mark.parametrize("draw", range(12))
def test_a_river_between_levees_leaves_the_grid_or_is_refused(lab, draw):
    river, width = Dike(lab, GRID), lab.pick(5, 40)
    x, y = river.at(0, width / 2)
    corners = [(900, 0), (-60, 0), (-60, width), (900, width)]
    scenario = dict(
        terrain=-0.01 * river.along,
        manning=0.02,
        duration=600,
        levee=[dict(points=[river.at(*corner) for corner in corners], crest=40)],
        inflow=[dict(x=x, y=y, discharge=20)],
        outflow=[dict(edge=edge, slope=0.01) for edge in ("north", "south", "west", "east")],
    )
    if out := refusal_or_results(lab, scenario)[1]:
        assert out.series("balance", "outflow").values[-1] > 0
        assert not out.peak[abs(river.aside - width / 2) > width / 2].any()


@pytest.mark.parametrize("draw", range(12))
def test_a_dead_end_brings_water_to_its_breach_or_is_refused(lab, draw):
    canal = Canal(lab, lab.pick(5, 40), bends=1)
    lines = [canal.walls[0] + canal.walls[1][::-1], *canal.shores]
    x, y = np.mean(canal.walls[0][1:], axis=0)
    gap = dict(box=[x - 20, y - 20, x + 20, y + 20], start=0, duration=0, bottom=-6)
    _, out = refusal_or_results(lab, canal.scenario(lines, breach=[gap]))
    assert not out or out.peak[(abs(canal.along) < 100) & (canal.aside < -120)].any()


@pytest.mark.parametrize("draw", range(6))
@pytest.mark.parametrize("kind", ["crown", "closed ends", "wedge", "jetties", "high ground"])
def test_close_levees_that_join_nothing_run(lab, kind, draw):
    canal, keys = Canal(lab, lab.pick(3, 30), bends=draw % 3), {}
    width, lines = lab.pick(3, 30), canal.walls + canal.shores
    if kind == "crown":
        lines = [canal.on_map([(along, -900), (along, 900)]) for along in (0, width)]
    elif kind == "closed ends":
        lines = [canal.walls[0] + canal.walls[1][::-1] + canal.walls[0][:1], *canal.shores]
    elif kind == "wedge":
        lines = [canal.on_map([(0, 0), (0, -900)]), canal.on_map([(0, 900), (0, 0), (width, 250)])]
    elif kind == "jetties":
        lines = canal.walls
    else:
        keys["terrain"] = np.where(abs(canal.along) < SHORE + 25, 21.0, -6)
        keys["levee"] = [{"points": line, "crest": 21.2} for line in lines]
    lab.run(GRID, **canal.scenario(lines, duration=20, **keys))


def test_a_job_on_many_workers_is_refused_too(lab, start_job):
    canal = Canal(lab, 4, bends=2)
    file = lab.write(GRID, **canal.scenario(canal.walls + canal.shores))
    alone = run(program("polder-flood"), file, "--check")
    job = start_job("--shape 6 --local 3", program("polder-flood"), file, "--out", lab.folder / "o")
    for outcome in (alone, job.finish()):
        assert outcome.status == 1 and "close the channel" in outcome.stderr
