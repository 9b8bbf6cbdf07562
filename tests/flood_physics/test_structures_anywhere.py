"""Each kind of structure, at any angle and offset to the cells, against its formula.

`--flood-seed` gives more draws.
"""

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Series, check, conserved, near
from flood_physics.test_culverts import drowned_flow
from flood_physics.test_drawn_structures import pools
from flood_physics.test_openings import GRID, box_round, flow_over_weir_in_river
from flood_physics.test_structures import point

BROAD_CREST = 1.705
OPEN, SHUT = (Series([0, 9000], [crest, crest]) for crest in (0, 5))
draws = pytest.mark.parametrize("draw", range(8))


@pytest.fixture
def lab(tmp_path, seed, request):
    return Lab(tmp_path, f"{seed} {request.node.name}")


class Dike:
    """A line across the grid. Places are given as (downstream of it, along it)."""

    def __init__(self, lab, grid=GRID):
        self.grid, self.angle = grid, lab.angle(True, 0, 360)
        self.offset, self.first = (lab.pick(-0.5, 0.5) * grid.cell for _ in range(2))
        along, aside = grid.axes(self.angle)
        self.along, self.aside = along - self.offset, aside - self.first
        self.pools = pools(grid, self.angle, self.offset) | {"duration": 20 * grid.cell}

    def at(self, along, aside):
        return point(self.grid, self.angle, self.offset + along, self.first + aside)

    def line(self, crest, *places, points=2):
        ends = [self.at(*place) for place in places]
        return {"points": np.linspace(*ends, points).tolist(), "crest": crest}

    def whole(self, crest=5):
        return self.line(crest, (0, -900), (0, 900))

    def beside(self, length):
        return [self.line(5, (0, -900), (0, 0)), self.line(5, (0, length), (0, 900))]


def passes(out, name, truth, share):
    check([near("discharge", abs(out.structure(name).values[-1]), truth, share), conserved(out)])


@draws
@pytest.mark.parametrize("crest", [0, OPEN], ids=["weir", "gate"])
def test_a_weir_from_bank_to_bank_of_the_terrain(lab, crest, draw):
    drawn = lab.angle(True, 0, 360), lab.pick(60, 150), lab.pick(-12, 12)
    check([flow_over_weir_in_river(lab, *drawn, 0, crest, has_levees=False)])


@draws
@pytest.mark.parametrize("walls", ["before", "behind", "both", "one", "funnel", "dense"])
def test_a_gate_between_guide_walls(lab, walls, draw):
    dike, length, reach = Dike(lab), lab.pick(5, 60 if draw % 2 else 30), lab.pick(36, 45)
    first, last = {"behind": (0, reach), "both": (-reach, reach)}.get(walls, (-reach, 0))
    spread, points = lab.pick(0, 0.8) * reach * (walls == "funnel"), 9 if walls == "dense" else 2
    guides = [
        dike.line(5, (first, aside + way * spread), (last, aside), points=points)
        for aside, way in [(0, -1), (length, 1)][: 1 if walls == "one" else 2]
    ]
    levees = guides + ([dike.whole()] if draw < 4 else dike.beside(length))
    gate = dike.line(OPEN, (0, 0), (0, length), points=points)
    out = lab.run(GRID, **dike.pools, levee=levees, weir=[gate])
    passes(out, "weir 1", BROAD_CREST * length, 0.04)


@draws
@pytest.mark.parametrize("crest", [OPEN, SHUT], ids=["open", "shut"])
def test_a_gate_in_a_narrow_canal_floods_no_polder(lab, crest, draw):
    dike, width = Dike(lab), lab.pick(8, 35)
    canal = [dike.line(20, (-150, aside), (150, aside)) for aside in (0, width)]
    shores = [
        dike.line(20, (along, near_end), (along, far_end))
        for along in (-150, 150)
        for near_end, far_end in [(0, -900), (width, 900)]
    ]
    out = lab.run(
        GRID,
        terrain=0 * dike.along - 6,
        manning=0.03,
        initial_depth=7.0 * (dike.along < -150),
        duration=1200,
        level=[
            {"mask": 1.0 * (dike.along < -200), "level": 1},
            {"mask": 1.0 * (dike.along > 200), "level": -2},
        ],
        levee=canal + shores,
        weir=[dike.line(crest, (0, 0), (0, width))],
    )
    assert not out.peak[(abs(dike.along) < 150) & (abs(dike.aside - width / 2) > 40)].any()
    passes(out, "weir 1", BROAD_CREST * width * (crest is OPEN), 0.05)


@draws
def test_a_short_gate_does_not_open_a_levee_on_which_it_ends(lab, draw):
    dike = Dike(lab)
    stub = dike.line(OPEN, (-lab.pick(10, 30), 0), (0, 0))
    sea = [{"mask": 1.0 * (dike.along < -60), "level": 2}]
    keys = dict(terrain=0 * dike.along, manning=0.03, duration=150, level=sea)
    assert not lab.run(GRID, **keys, levee=[dike.whole()], weir=[stub]).peak[dike.along > 0].any()


def test_a_gate_whose_channel_would_take_a_gauges_cell_is_refused(lab):
    walls = [{"points": [[200, y], [300, y]], "crest": 5} for y in (292, 298)]
    refusal = lab.refusal(
        GRID,
        **pools(GRID, 0, 0),
        levee=[{"points": [[300, -100], [300, 700]], "crest": 5}, *walls],
        weir=[{"points": [[300, 292], [300, 298]], "crest": OPEN}],
        gauge=[{"name": "quay", "x": 262, "y": 280}],
    )
    assert "too large to bring water to this weir" in refusal


@draws
@pytest.mark.parametrize("has_levee", [False, True])
def test_a_tight_box_on_a_thin_dike_of_the_terrain(lab, has_levee, draw):
    dike, length = Dike(lab), lab.pick(20, 120)
    is_dike = abs(dike.along) < 12.55 * max(abs(np.cos(dike.angle)), abs(np.sin(dike.angle)))
    keys = dike.pools | {"manning": 0.002}
    keys["terrain"][is_dike], keys["initial_depth"][is_dike] = 3, 0
    box = box_round(dike.at(0, 0), dike.at(0, length))
    gap = {"box": box, "level": 0.5, "duration": 60, "bottom": 0}
    out = lab.run(GRID, **keys, levee=[dike.whole(4)] * has_levee, breach=[gap])
    passes(out, "breach 1", BROAD_CREST * length, 0.2)


@pytest.mark.parametrize("draw", range(4))
def test_a_wide_breach_along_the_grid(lab, draw):
    south, length = lab.pick(100, 125), lab.pick(200, 350)
    keys = pools(GRID, 0, 0) | {"manning": 0.002}
    keys["terrain"][GRID.x == 312.5], keys["initial_depth"][GRID.x == 312.5] = 3, 0
    gap = {"box": [290, south, 335, south + length], "start": 0, "duration": 60, "bottom": 0}
    passes(lab.run(GRID, **keys, breach=[gap]), "breach 1", BROAD_CREST * length, 0.03)


@draws
@pytest.mark.parametrize("kind", ["culvert", "pump"])
def test_a_pipe_under_a_levee(lab, kind, draw):
    dike = Dike(lab, Grid(30, 30, round(lab.pick(2, 20))))
    cell, fall, width, height = dike.grid.cell, lab.pick(0.1, 1), lab.pick(0.5, 5), lab.pick(0.5, 2)
    ends = [dike.at(way * lab.pick(0.5, 4) * cell, lab.pick(-2, 2) * cell) for way in (-1, 1)]
    truth = drowned_flow(width, height, np.hypot(*np.subtract(*ends)), fall)
    size = {"height": height} if kind == "culvert" else {"discharge": truth}
    out = lab.run(
        dike.grid,
        terrain=0 * dike.along,
        manning=0.03,
        initial_depth=np.where(dike.along < 0, 5, 5 - fall),
        duration=100 * cell,
        level=[
            {"mask": 1.0 * (dike.along < -8 * cell), "level": 5},
            {"mask": 1.0 * (dike.along > 8 * cell), "level": 5 - fall},
        ],
        levee=[dike.whole(9)],
        **{kind: [{"from": ends[0], "to": ends[1], "width": width} | size]},
    )
    passes(out, f"{kind} 1", truth, 0.05)
    assert out.series("balance", "in_pipes").values.min() >= 0
