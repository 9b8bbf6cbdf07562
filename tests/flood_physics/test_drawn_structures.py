"""Structures of any size, angle and offset pass what their formulas give for them as drawn."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Series, check, conserved, near, small
from flood_physics.test_structures import G, point


@pytest.fixture
def lab(tmp_path, seed, request):
    return Lab(tmp_path, f"{seed} {request.node.name}")


def pools(grid, angle, offset, floor=-20):
    along = grid.axes(angle)[0] - offset
    return dict(
        terrain=0 * along + floor,
        manning=0.03,
        initial_depth=np.maximum(np.where(along < 0, 1, -2) - floor, 0),
        duration=40 * grid.cell,
        level=[
            {"mask": 1.0 * (along < -2 * grid.cell), "level": 1},
            {"mask": 1.0 * (along > 2 * grid.cell), "level": -2},
        ],
    )


@pytest.mark.parametrize("draw", range(6))
@pytest.mark.parametrize("kind", ["weir", "dense weir", "notch", "breach"])
def test_a_gap_passes_the_flow_of_its_drawn_length(lab, kind, draw):
    grid, angle = Grid(24, 24, round(lab.pick(5, 50))), lab.angle(draw > 0, 0, 360)
    offset, first = (lab.pick(-0.5, 0.5) * grid.cell for _ in range(2))
    length = lab.pick(1.5 if "weir" in kind else 0.1, 3) * grid.cell
    ends = -30 * grid.cell, first, first + length, 30 * grid.cell
    a, b, c, d = (point(grid, angle, offset, way) for way in ends)
    if kind == "breach":
        box = np.concatenate([np.minimum(b, c) - 1e-3, np.maximum(b, c) + 1e-3]).tolist()
        drawn = dict(
            weir=[{"points": [a, d], "crest": 5}],
            breach=[{"box": box, "level": 0.5, "duration": 0, "bottom": 0}],
        )
    elif kind == "notch":
        drawn = dict(weir=[{"points": [a, b, b, c, c, d], "crest": [5, 5, 0, 0, 5, 5]}])
    else:
        drawn = dict(
            levee=[{"points": [a, b], "crest": 5}, {"points": [c, d], "crest": 5}],
            weir=[{"points": np.linspace(b, c, 2 if kind == "weir" else 23).tolist(), "crest": 0}],
        )
    out = lab.run(grid, **pools(grid, angle, offset), **drawn)
    flow = abs(out.structure("weir 1").values[-1])
    check([near("discharge", flow, 1.705 * length, 0.02), conserved(out)])


@pytest.mark.parametrize("west", [295, 303])
def test_a_narrow_breach_may_reach_the_ground_and_lie_beside_its_levee(lab, west):
    grid = Grid(24, 24, 25)
    out = lab.run(
        grid,
        **pools(grid, 0, 0, floor=0),
        levee=[{"points": [[300, 700], [300, -100]], "crest": 5}],
        breach=[{"box": [west, 280, west + 10, 285], "start": 0, "duration": 0, "bottom": 0}],
    )
    check([near("discharge", out.structure("breach 1").values[-1], 1.705 * 5, 0.03)])


@pytest.mark.parametrize("draw", range(12))
def test_a_breach_in_a_dike_of_the_terrain_passes_the_flow_of_its_drawn_length(lab, draw):
    grid, angle, thickness = Grid(24, 24, 25), np.pi / 2 * draw, 25 * (1 + draw % 3)
    first, length = (lab.pick(-40, -15), lab.pick(2, 90)) if draw else (-40, 30)
    keys, along = pools(grid, angle, 0), grid.axes(angle)[0]
    is_dike = (25 - thickness < along) & (along < 25)
    keys["terrain"][is_dike], keys["initial_depth"][is_dike] = 5, 0
    corners = point(grid, angle, 22 - thickness, first), point(grid, angle, 40, first + length)
    box = np.sort(corners, axis=0).ravel().tolist()
    gap = {"box": box, "duration": 60, "bottom": 0} | ({"level": 0.5} if draw % 2 else {"start": 0})
    out = lab.run(grid, **keys | {"manning": 0.005}, breach=[gap])
    flow = out.structure("breach 1").values[-1]
    check([near("discharge", flow, 1.705 * length, 0.05), conserved(out)])


@pytest.mark.parametrize("quarters", range(4))
@pytest.mark.parametrize("crest, ramp", [(5, False), (5, True), (1.1, False)])
def test_a_box_that_is_thinner_than_an_uneven_dike_opens_it(lab, quarters, crest, ramp):
    grid, angle = Grid(24, 24, 25), np.pi / 2 * quarters
    keys, (along, across) = pools(grid, angle, 0), grid.axes(angle)
    is_dike = abs(along - 12.5) < 1
    keys["terrain"][is_dike] = crest
    keys["terrain"][is_dike & (abs(across) < 100)] += 1.5
    if ramp:
        keys["terrain"][np.hypot(along - 37.5, across - 87.5) < 1] = crest + 1
    keys["initial_depth"][keys["terrain"] > 0] = 0
    box = np.sort([point(grid, angle, 5, -100), point(grid, angle, 20, 100)], axis=0)
    gap = {"box": box.ravel().tolist(), "start": 0, "duration": 60, "bottom": 0}
    out = lab.run(grid, **keys | {"manning": 0.005}, breach=[gap])
    flow = out.structure("breach 1").values[-1]
    check([near("discharge", flow, 1.705 * (200 - 25 * ramp), 0.1)])


def flow_through_diagonal_dike(lab, thickness, box):
    grid = Grid(24, 24, 25)
    keys, along = pools(grid, np.pi / 4, 0), grid.axes(np.pi / 4)[0]
    is_dike = (-1 < along) & (along < thickness)
    keys["terrain"][is_dike], keys["initial_depth"][is_dike] = 5, 0
    gap = {"box": box, "start": 0, "duration": 60, "bottom": 0}
    return lab.run(grid, **keys | {"manning": 0.005}, breach=[gap]).structure("breach 1").values[-1]


def test_a_small_box_opens_a_diagonal_dike(lab):
    flow = flow_through_diagonal_dike(lab, 20, [282, 282, 318, 318])
    check([near("discharge", flow, 1.705 * 36 * 2**0.5, 0.3)])


def test_a_small_box_narrows_a_dike_whose_cells_touch_at_their_corners(lab):
    flow = flow_through_diagonal_dike(lab, 1, [307, 282, 317, 292])
    check([near("discharge", flow, 1.705 * 10 * 2**0.5, 0.3)])


@pytest.mark.parametrize("degrees", [15, 30, 45])
def test_no_water_goes_round_a_narrow_gap_in_an_oblique_dike(lab, degrees):
    grid, angle, south = Grid(24, 24, 25), np.radians(degrees), lab.pick(260, 310)
    keys, is_dike = pools(grid, angle, 0), abs(grid.axes(angle)[0]) < 20
    keys["terrain"][is_dike], keys["initial_depth"][is_dike] = 5, 0
    gap = {"box": [210, south, 390, south + 10], "start": 0, "duration": 60, "bottom": 0}
    out = lab.run(grid, **keys | {"manning": 0.005}, breach=[gap])
    check([near("discharge", out.structure("breach 1").values[-1], 1.705 * 10, 0.05)])


@pytest.mark.parametrize("slope, coefficient", [(0.0015, 1.705), (0.004, 1.705), (0.0015, 2.5)])
def test_a_low_sill_neither_dams_nor_drives_its_river(lab, slope, coefficient):
    grid = Grid(200, 3, 10)
    river = dict(
        terrain=-slope * grid.x,
        manning=0.035,
        duration=8000,
        inflow=[{"box": grid.edge("west"), "discharge": 330}],
        outflow=[{"edge": "east", "slope": slope}],
        gauge=[{"name": "town", "x": 945, "y": 15}],
    )
    sill = {"points": [[1000, 40], [1000, -10]], "crest": 0.05 - 995 * slope}
    plain, dammed = (
        lab.run(grid, **river, weir=weirs).gauge("town").values[-1]
        for weirs in ([], [sill | {"coefficient": coefficient}])
    )
    check([small("rise", abs(dammed - plain), 0.06)])


@pytest.mark.parametrize("coefficient", [1e-19, 1e-20, 1e-30, 1e-60])
def test_a_weir_that_passes_nothing_keeps_its_lake(lab, coefficient):
    grid = Grid(10, 10, 25)
    weir = {"points": [[125, 300], [125, -50]], "crest": 0, "coefficient": coefficient}
    out = lab.run(
        grid, terrain=0 * grid.x - 4, manning=0.03, initial_level=1, duration=600, weir=[weir]
    )
    assert np.all(out.depth == 5)


@pytest.mark.parametrize("draw", range(4))
def test_a_wide_pump_keeps_its_ends_on_their_sides(lab, draw):
    grid, aside = Grid(40, 40, 2), lab.pick(3, 8) * (-1) ** draw
    pump = {"from": [36, 40 - aside], "to": [44, 40 + aside], "discharge": 1}
    out = lab.run(
        grid,
        terrain=0 * grid.x,
        manning=0.03,
        initial_level=2,
        duration=600,
        levee=[{"points": [[40, 90], [40, -10]], "crest": 9}],
        pump=[pump | {"width": lab.pick(20, 40)}],
    )
    check([near("drained", 4 * (2 - out.depth[:, :20]).sum(), 600, 0.001), conserved(out)])


@pytest.mark.parametrize("draw", range(8))
def test_a_wide_pump_keeps_its_ends_on_their_sides_of_a_dike_of_the_terrain(lab, draw):
    grid, angle = Grid(40, 40, 2), lab.angle(draw > 0, 0, 360)
    along, aside = grid.axes(angle)[0], lab.pick(3, 12) * (-1) ** draw
    dike = np.where(abs(along) < 1.5, np.nan if draw % 4 == 3 else 9.0, 0)
    if draw > 3:
        dike += np.maximum(1.5 - abs(along) / 4, 0)
    ends = {"from": point(grid, angle, -6, -aside), "to": point(grid, angle, 6, aside)}
    pump = ends | {"discharge": 1, "width": lab.pick(20, 40)}
    out = lab.run(grid, terrain=dike, manning=0.03, initial_level=2, duration=600, pump=[pump])
    drained = 4 * (2 - dike - out.depth)[along <= -1.5].sum()
    check([near("drained", drained, 600, 0.001), conserved(out)])


@pytest.mark.parametrize("start, end", [([36, 35], [46, 45]), ([38, 30], [60, 50])])
def test_a_hot_start_keeps_the_water_of_strands_that_a_dike_has_moved(lab, start, end):
    """With no dike they lie as in a state of release 0.4.0."""
    grid, pump = Grid(40, 40, 2), {"from": start, "to": end, "discharge": 5, "width": 30}
    keys = dict(terrain=0 * grid.x, manning=0.03, pump=[pump])
    first = lab.run(grid, **keys, initial_level=2, duration=60)
    levee = {"points": [[40, -9], [40, 99]], "crest": 9}
    state = str(first.folder / "state.zarr")
    out = lab.run(grid, **keys, levee=[levee], initial_state=state, duration=120)
    stored = out.series("balance", "stored").values[-1]
    check([near("stored", stored, 2 * 80 * 80, 1e-7), conserved(out)])


def test_no_strand_ends_on_the_uneven_top_of_a_dike(lab):
    grid = Grid(40, 40, 2)
    dike = np.select([grid.x == 39, grid.x == 41], [8.0, 9])
    pump = {"from": [35, 35], "to": [46, 45], "discharge": 1, "width": 30}
    out = lab.run(grid, terrain=dike, manning=0.03, initial_level=2, duration=600, pump=[pump])
    check([near("drained", 4 * (2 - out.depth[:, :19]).sum(), 600, 0.001)])


def test_a_pump_does_not_surge_when_the_step_shortens(lab):
    grid, bed = Grid(130, 30, 10), np.full((30, 130), np.nan)
    bed[2:7, :6] = -0.8
    bed[4, 83:] = 2 - 0.02 * np.arange(47)
    bed[12:, 10:60] = 10 - 0.05 * np.arange(18)[:, None]
    flood = Series([0, 3000, 3060, 3600], [0, 0, 2000, 2000])
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.04,
        initial_level=0,
        duration=3600,
        gauge_every=10,
        level=[{"edge": "west", "level": 0}],
        outflow=[{"edge": "east", "slope": 0.002}, {"edge": "south", "slope": 0.005}],
        inflow=[{"x": 350, "y": 130, "radius": 30, "discharge": flood}],
        pump=[{"from": [35, 255], "to": [835, 255], "discharge": 2}],
        line=[{"name": "canal", "points": [[850, 270], [850, 240]]}],
    )
    check([near("greatest flow", out.line("canal").values.max(), 2, 0.05), conserved(out)])


@pytest.mark.parametrize("draw", range(6))
def test_a_drowned_culvert_is_steady(lab, draw):
    check_drowned_culvert(lab, [1, 2, 4][draw % 3], lab.pick(2, 5), lab.pick(0.03, 0.4))


@pytest.mark.parametrize("width, fall", [(4.1, 0.069), (3, 0.01), (8, 0.05), (24, 0.1)])
def test_a_drowned_culvert_feeds_no_seiche(lab, width, fall):
    check_drowned_culvert(lab, 1, width, fall)


def test_a_long_culvert_on_fine_cells_has_its_flow_in_ten_minutes(lab):
    grid = Grid(330, 6, 1)
    out = lab.run(
        grid,
        terrain=9.0 * (abs(grid.x - 165) < 148),
        manning=0.03,
        initial_level=2,
        duration=600,
        level=[{"edge": "west", "level": 2.3}, {"edge": "east", "level": 2}],
        culvert=[{"from": [15.5, 3.5], "to": [315.5, 3.5], "diameter": 1}],
    )
    check([near("discharge", out.structure("culvert 1").values[-1], 0.68, 0.1)])


def check_drowned_culvert(lab, cell, width, fall):
    grid = Grid(49, 30, cell)
    bed = np.where(abs(grid.x / cell - 24.5) < 4.5, 20.0, 0)
    ends = {"from": [19.5 * cell, 15.5 * cell], "to": [29.5 * cell, 15.5 * cell]}
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.03,
        initial_depth=np.where(bed > 0, 0, 2.5 - fall * (grid.x > 20 * cell)),
        duration=1500 * cell,
        gauge_every=1.5 * cell,
        level=[{"edge": "west", "level": 2.5}, {"edge": "east", "level": 2.5 - fall}],
        culvert=[ends | {"width": width, "height": 2}],
    )
    flows = out.structure("culvert 1").values[600:]
    friction = 2 * G * 0.013**2 * 10 * cell / (width / (width + 2)) ** (4 / 3)
    truth = 2 * width * np.sqrt(2 * G * fall / (1.5 + friction))
    check(
        [
            near("discharge", flows.mean(), truth, 0.1),
            small("swing", np.ptp(flows) / truth, 0.15),
            conserved(out),
        ]
    )
