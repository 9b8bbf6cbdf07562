"""Levees, culverts, pumps and breaches against their formulas."""

import numpy as np
import pytest

from flood_physics.lab import Figure, Grid, Lab, Series, check, conserved, near, small

G = 9.81


@pytest.fixture
def lab(tmp_path, seed):
    return Lab(tmp_path, str(seed))


def point(grid, angle, along, across=0):
    cosine, sine = np.cos(angle), np.sin(angle)
    return [
        grid.width / 2 + along * cosine - across * sine,
        grid.height / 2 + along * sine + across * cosine,
    ]


def two_pools(lab, grid, angle, high, low, crest, **more):
    """A weir parts them. Their levels are held from three cells before and behind it."""
    along, _ = grid.axes(angle)
    return lab.run(
        grid,
        terrain=0 * along - 20,
        manning=0.03,
        initial_depth=20 + np.where(along < 0, high, low),
        duration=400,
        level=[
            {"mask": 1.0 * (along < -30), "level": high},
            {"mask": 1.0 * (along > 30), "level": low},
        ],
        weir=[{"points": [point(grid, angle, 0, way) for way in (900, -900)], "crest": crest}],
        **more,
    )


@pytest.mark.parametrize("degrees", [0, 20, 44, 180])
@pytest.mark.parametrize("drowned", [0, 0.85])
def test_a_weir_passes_its_formula_at_any_angle(lab, degrees, drowned):
    grid, angle, head = Grid(90, 80, 10), np.radians(degrees), lab.pick(0.3, 1)
    out = two_pools(lab, grid, angle, 1 + head, 1 + drowned * head if drowned else 0, crest=1)
    passing = max(drowned, 2 / 3) * head
    truth = grid.height / abs(np.cos(angle)) * passing * np.sqrt(2 * G * (head - passing))
    check([near("discharge", out.structure("weir 1").values[-1], truth, 0.02), conserved(out)])


def test_a_ring_of_levees_is_tight_until_it_is_overtopped(lab):
    grid, turns = Grid(40, 40, 10), np.linspace(0, 2 * np.pi, 200)
    radii = 120 + 30 * np.sin(5 * turns + lab.pick(0, 6))
    ring = np.transpose([205 + radii * np.cos(turns), 205 + radii * np.sin(turns)]).tolist()
    out = lab.run(
        grid,
        terrain=0 * grid.x,
        manning=0.03,
        duration=8000,
        gauge_every=4000,
        level=[
            {"edge": "west", "level": Series([0, 3000, 4000, 5000, 8000], [0, 1.9, 1.9, 2.3, 2.3])}
        ],
        levee=[{"points": ring, "crest": 2}],
        gauge=[{"name": "inside", "x": 205, "y": 205}],
    )
    _, before, after = out.gauge("inside").values
    arrivals = out.raster("arrival_time")[np.hypot(grid.x - 205, grid.y - 205) < 85]
    assert before == 0 and arrivals.min() > 4000
    check([near("level", after, 2.3, 0.01), conserved(out)])


def barrel(area, perimeter, fall):
    friction = 2 * G * 0.013**2 * 40 / (area / perimeter) ** (4 / 3)
    return area * np.sqrt(2 * G * fall / (1.5 + friction))


ROUND, BOX = {"diameter": 1}, {"width": 2, "height": 1}
CULVERTS = {
    "drowned": (ROUND, 3, 2.5, barrel(np.pi / 4, np.pi, 0.5)),
    "backwards": (BOX, 2.8, 3, -barrel(2, 6, 0.2)),
    "as an orifice": (BOX, 4, -1, 0.6 * 2 * np.sqrt(2 * G * 3.5)),
    "as a weir": (BOX, 0.6, -1, 1.705 * 2 * 0.6**1.5),
    "half full": (ROUND, 0.75, -1, np.pi / 8 * np.sqrt(2 * G * 0.25)),
    "flap open": (ROUND | {"flap": True}, 3, 2.5, barrel(np.pi / 4, np.pi, 0.5)),
    "flap shut": (ROUND | {"flap": True}, 2.5, 3, 0),
    "above the water": (BOX, -0.1, -1, 0),
}


@pytest.mark.parametrize("oblique", [False, True])
@pytest.mark.parametrize("case", CULVERTS)
def test_a_culvert_passes_its_formula_at_any_angle(lab, case, oblique):
    (shape, high, low, truth), angle = CULVERTS[case], lab.angle(oblique)
    grid = Grid(20, 20, 10)
    ends = {"from": point(grid, angle, -20), "to": point(grid, angle, 20), "invert": 0}
    out = two_pools(lab, grid, angle, high, low, crest=9, culvert=[shape | ends])
    error = abs(out.structure("culvert 1").values[-1] - truth)
    check([small("error", error / (abs(truth) or 1), 0.01 * bool(truth)), conserved(out)])


PITS = pytest.mark.parametrize("cells, cell", [(3, 10), (12, 2), (50, 1)])


def fill_a_pit(lab, cells, cell, lake, duration):
    grid = Grid(10 + cells, 10, cell)
    bed = np.where(grid.x < 10 * cell, 0, 9.0)
    bed[5, -1] = 0
    pit = [grid.x[5, -1], grid.y[5, -1]]
    return lab.run(
        grid,
        terrain=bed,
        manning=0.03,
        duration=duration,
        gauge_every=10,
        level=[{"edge": "west", "level": lake}],
        culvert=[{"from": [9.5 * cell, pit[1]], "to": pit, "width": 4, "height": 2}],
        gauge=[dict(name="pit", x=pit[0], y=pit[1]), dict(name="lake", x=9.5 * cell, y=pit[1])],
    )


def check_the_pit(out, final_level):
    levels = out.gauge("pit").values
    swing = np.abs(levels - final_level)[-50:].max()
    check(
        [
            small("overshoot", max(levels.max() - 2, 0), 0.1),
            small("swing", swing, 0.01),
            conserved(out),
        ]
    )


@PITS
def test_a_wide_culvert_fills_a_pit_of_one_cell_without_swinging(lab, cells, cell):
    times = np.arange(0, 3001, 10)
    # The pit rightly follows its lake's seiche, which a kink would make larger.
    lake = Series(times, 1 - np.cos(np.pi * np.minimum(times / 1500, 1)))
    out = fill_a_pit(lab, cells, cell, lake, 3000)
    check_the_pit(out, out.gauge("lake").values)


@PITS
def test_a_wide_culvert_lets_a_pit_come_to_rest_after_a_kink(lab, cells, cell):
    out = fill_a_pit(lab, cells, cell, Series([0, 1500, 6000], [0, 2, 2]), 6000)
    check_the_pit(out, 2)


def two_basins(lab, **pump):
    grid = Grid(41, 10, 10)
    return lab.run(
        grid,
        terrain=np.where(grid.x == 205, 9.0, 0),
        manning=0.03,
        initial_level=1,
        duration=6000,
        gauge_every=20,
        inflow=[{"box": [0, 0, 200, 100], "discharge": pump.pop("seepage", 0)}],
        pump=[{"from": [105, 55], "to": [305, 25]} | pump],
        gauge=[{"name": "sump", "x": 105, "y": 55}],
    )


def test_a_pump_moves_its_volume(lab):
    peak = lab.pick(0.01, 3)
    out = two_basins(lab, discharge=Series([0, 2000, 5000, 6000], [0, peak, 0, 0]))
    rises = 100 * (out.depth - 1)
    check(
        [
            near("taken", -rises[:, :20].sum(), 2500 * peak, 1e-4),
            near("given", rises[:, 21:].sum(), 2500 * peak, 1e-4),
            near("reported", out.structure("pump 1", "volume").values[-1], 2500 * peak, 1e-5),
            near("peak", out.structure("pump 1").values.max(), peak, 1e-3),
            conserved(out),
        ]
    )


def test_a_pump_takes_no_more_than_there_is(lab):
    out = two_basins(lab, discharge=500)
    volume = out.structure("pump 1", "volume").values[-1]
    check([Figure("volume", volume, 20_000, 19_000, 20_000), conserved(out)])


def test_a_pump_keeps_its_sump_between_two_levels(lab):
    out = two_basins(lab, discharge=4, start_level=1.1, stop_level=1.0, seepage=2)
    levels, flows = out.gauge("sump").values, out.structure("pump 1").values
    assert set(flows) == {0, 4} and not flows[:45].any()
    starts = (np.diff(flows) > 0).sum()
    check(
        [
            near("highest", levels.max(), 1.1, 0.005),
            near("lowest", levels[50:].min(), 1, 0.005),
            Figure("starts", starts, 3, 3, 4),
            conserved(out),
        ]
    )


@pytest.mark.parametrize("is_line", [False, True])
@pytest.mark.parametrize("trigger", [{"start": 1500}, {"level": 1.75}, {"level": 2.5}])
def test_a_breach_opens_at_its_time_or_level(lab, is_line, trigger):
    grid = Grid(40, 30, 10)
    bed = np.where((abs(grid.x - 200) < 10) & (not is_line), 3.0, -8)
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.01,
        initial_depth=np.where(bed > 0, 0, np.where(grid.x < 200, 9.0, 6)),
        duration=4000,
        gauge_every=100,
        rain=[{"rate": 20}],
        record=["greatest_level"],
        level=[
            {"mask": 1.0 * (grid.x < 120), "level": Series([0, 2000, 4000], [1, 2, 2])},
            {"mask": 1.0 * (grid.x > 280), "level": -2},
        ],
        levee=[{"points": [[200, 300], [200, 0]], "crest": 3}] * is_line,
        breach=[{"box": [190, 100, 210, 160], "duration": 1000, "bottom": 0.5} | trigger],
        gauge=[{"name": "gap", "x": 195, "y": 135}],
    )
    times, flows = out.structure("breach 1")
    opened = out.structure("breach 1", "opened").values
    if trigger == {"level": 2.5}:
        assert not flows.any() and np.isnan(opened).all()
        return
    # The crest meets the water after 410 s.
    assert np.isnan(opened[times < 1490]).all() and flows[times <= 1900].max() < 0.02
    check(
        [
            near("opened", opened[-1], 1500, 0.01),
            near("half open", flows[times == 2300][0], 1.705 * 60, 0.06),
            near("open", flows[-1], 1.705 * 60 * 1.5**1.5, 0.06),
            Figure("level in the gap", out.gauge("gap").values[-1], 2, 1.4, 2.01),
            Figure("its greatest", out.raster("greatest_level")[16, 19], 2, 1.4, 2.01),
            conserved(out),
        ]
    )


@pytest.mark.parametrize("kind", ["weir", "culvert", "breach"])
def test_a_river_backs_up_behind_a_dam_until_all_of_it_passes(lab, kind):
    grid, flow = Grid(100, 3, 2), lab.pick(4.5, 6)
    bed = -grid.x / 100 + 6 * (abs(grid.x - 100) < 10) * (kind != "weir")
    structure, level = {
        "weir": ({"points": [[100, 9], [100, -3]], "crest": 1}, 1 + (flow / 6 / 1.705) ** (2 / 3)),
        "culvert": (
            BOX | {"from": [89, 3], "to": [111, 3], "invert": 0},
            0.5 + (flow / 1.2) ** 2 / (2 * G),
        ),
        "breach": (
            {"box": [90, 0, 110, 6], "level": 1.2, "duration": 60, "bottom": 1},
            1 + (flow / 6 / 1.705) ** (2 / 3),
        ),
    }[kind]
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.012,
        duration=2000,
        inflow=[{"box": grid.edge("west"), "discharge": flow}],
        outflow=[{"edge": "east"}],
        gauge=[{"name": "pool", "x": 75, "y": 3}],
        **{kind: [structure]},
    )
    check(
        [
            near("level", out.gauge("pool").values[-1], level, 0.04),
            near("discharge", out.structure(f"{kind} 1").values[-1], flow, 0.01),
            conserved(out),
        ]
    )


@pytest.mark.parametrize("oblique", [False, True])
@pytest.mark.parametrize("kind", ["culvert", "pump"])
def test_a_pipe_that_is_wider_than_a_cell_is_not_choked(lab, kind, oblique):
    grid, angle = Grid(70, 50, 1), lab.angle(oblique)
    along, _ = grid.axes(angle)
    ends = {"from": point(grid, angle, -10), "to": point(grid, angle, 10), "width": 8}
    truth = 0.6 * 8 * 0.5 * np.sqrt(2 * G * 1.25)
    out = lab.run(
        grid,
        terrain=np.select([along < -5, along < 5], [0, 9], -4.0),
        manning=0.02,
        initial_depth=np.select([along < -5, along < 5], [1.5, 0], 2),
        duration=200,
        level=[
            {"mask": 1.0 * (along < -25), "level": 1.5},
            {"mask": 1.0 * (along > 25), "level": -2},
        ],
        **{kind: [ends | ({"height": 0.5} if kind == "culvert" else {"discharge": truth})]},
    )
    check([near("discharge", out.structure(f"{kind} 1").values[-1], truth, 0.03), conserved(out)])


@pytest.mark.parametrize("pipe", [{"pump": {"discharge": 3}}, {"culvert": BOX}])
def test_a_river_that_leaves_by_a_pipe_is_not_taken_to_be_dammed(lab, pipe):
    grid, [(kind, keys)] = Grid(100, 3, 2), pipe.items()
    river = dict(
        terrain=np.where(abs(grid.x - 100) < 10, np.nan, -grid.x / 100),
        manning=0.012,
        duration=1000,
        inflow=[{"box": grid.edge("west"), "discharge": 2}],
        outflow=[{"edge": "east"}],
    )
    assert "NODATA" in lab.refusal(grid, **river)
    meant = {"terrain": {"file": river["terrain"], "walls": "all"}}
    assert "could never leave" in lab.refusal(grid, **river | meant)
    out = lab.run(grid, **river, **{kind: [keys | {"from": [89, 3], "to": [111, 3]}]})
    check([near("discharge", out.structure(f"{kind} 1").values[-1], 2, 0.02)])


def test_a_barrier_shuts_a_surge_out_of_its_bay(lab):
    grid = Grid(40, 5, 10)
    out = lab.run(
        grid,
        terrain=0 * grid.x + 95,
        manning=0.03,
        initial_level=100,
        duration=9000,
        gauge_every=3000,
        level=[
            {
                "edge": "west",
                "level": Series([0, 1000, 3000, 5000, 9000], [100, 100, 103, 100, 101]),
                "open": True,
            }
        ],
        weir=[
            {
                "points": [[200, 60], [210, -10]],
                "crest": Series([0, 900, 5000, 5900, 9000], [95, 104, 104, 95, 95]),
            }
        ],
        gauge=[{"name": "bay", "x": 395, "y": 25}],
    )
    _, shut, _, reopened = out.gauge("bay").values - 100
    check([small("shut", abs(shut), 1e-4), near("open again", reopened, 1, 0.03), conserved(out)])


@pytest.mark.parametrize("x, y", [(101, 25), (104.5, 31), (105, 25), (109, 25)])
def test_a_culvert_shorter_than_a_cell_passes_under_its_levee(lab, x, y):
    grid = Grid(20, 5, 10)
    out = lab.run(
        grid,
        terrain=0 * grid.x,
        manning=0.03,
        duration=4000,
        level=[{"edge": "west", "level": 2}],
        levee=[{"points": [[x, 60], [x, -10]], "crest": 9}],
        culvert=[BOX | {"from": [x - 3, 25], "to": [x + 3, y]}],
    )
    check([near("depth behind it", out.depth[2, -1], 2, 0.03)])
