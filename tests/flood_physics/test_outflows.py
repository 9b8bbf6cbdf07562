"""Outflows: their slopes, places and ratings, and those that are refused."""

import re

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Series
from flood_physics.truth import normal_depth
from local_cluster import program, run

MANNING, FLOW = 0.03, 2  # m2/s
EAST = dict(edge="east")


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def river(grid, bed, outflow, slope, **more):
    """A river over the grid's whole width, which starts near its normal depth."""
    deep = normal_depth(FLOW, MANNING, slope)
    return (
        dict(
            terrain=bed,
            manning=MANNING,
            duration=4 * grid.width * deep / FLOW + 3 * deep**2 / slope / FLOW,
            initial_depth=0.9 * deep + 0 * grid.x,
            inflow=[dict(box=grid.edge("west"), discharge=FLOW * grid.height)],
            outflow=outflow,
        )
        | more
    )


def stated_slopes(out):
    return [float(text) for text in re.findall(r"takes a slope of (\S+),", out.outcome.stderr)]


def noise(bed, size):
    return np.random.default_rng(2).normal(0, size, bed.shape)


def filled(bed):
    """As by a tool that leaves 0.01 mm of fall in each cell."""
    return np.hstack([bed[:, :-5], bed[:, -1:] + 1e-5 * np.arange(5)[::-1]])


@pytest.mark.parametrize(
    "cell, slope, spoil",
    [
        pytest.param(30, 1e-3, filled, id="a filled hollow"),
        pytest.param(2, 2e-4, lambda bed: bed + noise(bed, 0.02), id="a survey's noise"),
        pytest.param(10, 6e-4, lambda bed: bed + noise(bed, 0.08), id="bumps"),
        pytest.param(10, 6e-4, lambda bed: np.round(bed, 1), id="rounded heights"),
        pytest.param(4, 2e-4, lambda bed: bed + 4000, id="far above the datum"),
    ],
)
def test_a_river_has_its_normal_depth_on_a_flawed_bed(lab, cell, slope, spoil):
    grid = Grid(200, 10, cell)
    out = lab.run(grid, **river(grid, spoil(20 - slope * grid.x), [EAST], slope))
    assert stated_slopes(out) == pytest.approx([slope], rel=0.2)
    assert out.depth[:, 100:190].mean() == pytest.approx(normal_depth(FLOW, MANNING, slope), 0.08)


def valley(grid, slope, bend=0):
    """A channel 2 m deep in a flood plain between hills."""
    aside = abs(grid.y - grid.height / 2 - bend * np.sin(grid.x / 100))
    return 50 - slope * grid.x + 2 * (aside > 25) + np.maximum(0.1 * (aside - 150), 0)


@pytest.mark.parametrize(
    "ground, slope",
    [
        pytest.param(lambda g: valley(g, 1e-3) + (g.x < g.width - 200), 1e-3, id="a weir"),
        pytest.param(lambda g: valley(g, 1e-3) + 3 * (abs(g.x - 2700) < 20), 1e-3, id="a bridge"),
        pytest.param(lambda g: valley(g, 1e-3) - (g.x > g.width - 60), 1e-3, id="a pool"),
        pytest.param(lambda g: valley(g, 5e-4) + (g.x < 400) * 30, 5e-4, id="a cliff upstream"),
        pytest.param(lambda g: valley(g, 1e-3, bend=90), 1e-3 / 1.18, id="meanders"),
        pytest.param(lambda g: 0 * g.x, 1e-3, id="no fall"),
        pytest.param(lambda g: 1e-6 * (g.width - g.x), 1e-3, id="a filled lake"),
        pytest.param(lambda g: 0.01 * g.x, 1e-3, id="a rise"),
        pytest.param(lambda g: -0.01 * g.axes(0.4)[0], 0.01 * np.cos(0.4), id="along a wall"),
    ],
)
def test_the_slope_is_that_of_a_long_stretch(lab, ground, slope):
    grid = Grid(300, 60, 10)
    out = lab.run(grid, terrain=ground(grid), manning=MANNING, duration=1, outflow=[EAST])
    assert stated_slopes(out) == pytest.approx([slope], rel=0.12)


def test_the_slope_is_the_rivers_though_a_steep_tributary_drains_more_of_the_grid(lab):
    grid = Grid(200, 150, 10)
    main = 5e-4 * (grid.width - grid.x) + 0.1 * abs(grid.y - 1455)
    side = 0.1 + 0.01 * (1455 - grid.y) + 0.05 * abs(grid.x - 1805) + 3 * (abs(grid.x - 1805) > 10)
    bed = np.where(grid.y > 1400, np.minimum(main, side + 10 * (grid.y > 1450)), side)
    out = lab.run(grid, terrain=bed, manning=MANNING, duration=1, outflow=[EAST])
    assert stated_slopes(out) == pytest.approx([5e-4], rel=0.12)


def test_two_rivers_at_one_edge_each_have_their_own_slope(lab):
    grid = Grid(100, 13, 20)
    slopes = np.where(grid.y > 140, 4e-4, 1e-2)
    bed = 20 + slopes * (grid.width - grid.x) + 40 * (abs(grid.y - 130) < 10)
    inflow = [dict(box=[0, y, 20, y + 120], discharge=120 * FLOW) for y in (0, 140)]
    out = lab.run(grid, **river(grid, bed, [EAST], 4e-4, inflow=inflow))
    for row in 2, 10:
        exact = normal_depth(FLOW, MANNING, slopes[row, 0])
        assert out.depth[row, 30:] == pytest.approx(exact, rel=0.02)


@pytest.mark.parametrize("land, crest", [(9.7, 18), (9.7, 13.5), (10.1, 18)])
def test_a_river_between_levees_has_its_own_slope_and_not_the_polders(lab, land, crest):
    grid, slope = Grid(150, 60, 10), 3e-4
    is_river = abs(grid.y - 300) < 20
    bed = np.where(is_river, 10 + slope * (grid.width - grid.x), land)
    deep = normal_depth(FLOW, MANNING, slope)
    more = dict(
        inflow=[dict(box=[0, 280, 10, 320], discharge=40 * FLOW)],
        initial_depth=0.9 * deep * is_river,
        levee=[dict(points=[[-10, y], [1510, y]], crest=crest) for y in (280, 320)],
    )
    out = lab.run(grid, **river(grid, bed, [EAST], slope, **more))
    assert out.depth[30, 100:] == pytest.approx(deep, rel=0.03)


@pytest.mark.parametrize(
    "points, crest",
    [
        pytest.param([[2970, -10], [2970, 610]], 48.5, id="a weir at the mouth"),
        pytest.param([[2800, 260], [2800, 340]], 51, id="a weir that water goes round"),
        pytest.param([[2700, -10], [2900, 610]], 55, id="an oblique dam"),
        pytest.param([[-10, 320], [3010, 320]], 53, id="a levee on one bank"),
    ],
)
def test_a_drawn_crest_does_not_cut_the_stream(lab, points, crest):
    grid = Grid(300, 60, 10)
    more = dict(outflow=[EAST], levee=[dict(points=points, crest=crest)])
    out = lab.run(grid, terrain=valley(grid, 1e-3), manning=MANNING, duration=1, **more)
    assert stated_slopes(out) == pytest.approx([1e-3], rel=0.12)
    assert "of the stream" in out.outcome.stderr


def test_a_flood_plain_drains_at_its_rivers_slope(lab):
    """Its own ground falls fifty times as steeply toward the river."""
    grid, slope, deep = Grid(120, 41, 10), 4e-4, 2
    offset = 0.02 * abs(grid.y - grid.height / 2)
    section = np.maximum(deep - offset, 0)
    flow = 10 * (section[:, 0] ** (5 / 3)).sum() * slope**0.5 / MANNING
    inflow = [dict(box=[0, 150, 10, 260], discharge=flow)]
    scenario = river(grid, 20 - slope * grid.x + offset, [EAST], slope, inflow=inflow)
    out = lab.run(grid, **scenario | dict(initial_depth=section))
    assert out.depth[20, 80:] == pytest.approx(deep, rel=0.04)


@pytest.mark.parametrize("step", [{}, dict(time_step=0.2)])
def test_a_stated_slope_overrules_the_ground(lab, step):
    grid = Grid(30, 4, 10)
    out = lab.run(grid, **river(grid, 0 * grid.x, [dict(EAST, slope=3e-4)], 3e-4, **step))
    assert out.depth[:, -1] == pytest.approx(normal_depth(FLOW, MANNING, 3e-4), rel=0.002)
    assert stated_slopes(out) == []


def test_a_river_may_run_along_an_open_edge(lab):
    grid, slope = Grid(80, 8, 10), 1e-3
    lines = [dict(name=str(x), points=[[x, 80], [x, 0]]) for x in (400, 780)]
    outflows = [EAST, dict(edge="north")]
    out = lab.run(grid, **river(grid, 20 - slope * grid.x, outflows, slope, line=lines))
    assert out.line("780").values[-1] == pytest.approx(out.line("400").values[-1], rel=0.01)
    assert out.line("780").values[-1] > FLOW * grid.height / 2  # the rest leaves where it comes in


@pytest.mark.parametrize("degrees", [0, 20, 45])
@pytest.mark.parametrize("kind", ["box", "mask"])
def test_a_river_leaves_at_nodata_that_crosses_it_at_any_angle(lab, kind, degrees):
    grid, slope = Grid(100, 12, 10), 1e-3
    bed = np.where(grid.axes(np.radians(degrees), (850, 60))[0] < 0, 20 - slope * grid.x, np.nan)
    bed[6, 30] = np.nan  # a pier, which stays a wall
    place = {kind: [700, 0, 1000, 120] if kind == "box" else grid.x > 700}
    lines = [dict(name="below", points=[[600, 120], [600, 0]])]
    out = lab.run(grid, **river(grid, bed, [place], slope, line=lines))
    assert out.line("below").values[-1] == pytest.approx(FLOW * grid.height, rel=0.01)
    assert out.depth[:, 50:75] == pytest.approx(normal_depth(FLOW, MANNING, slope), rel=0.05)


def test_a_part_of_an_edge_is_open_and_the_last_outflow_counts(lab):
    grid = Grid(10, 10, 10)

    def lost(*outflow):
        lake = dict(terrain=0 * grid.x, manning=MANNING, initial_level=1, duration=0.01)
        return lab.run(grid, **lake, outflow=list(outflow)).series("balance", "outflow").values[-1]

    whole, part = lost(EAST), dict(EAST, box=[0, 0, 100, 30])
    assert lost(part) == pytest.approx(0.3 * whole, rel=0.01)
    assert lost(dict(box=[90, 0, 100, 30])) == pytest.approx(0.4 * whole, rel=0.01)  # and a corner
    assert lost(EAST, dict(part, slope=0.004)) == pytest.approx(1.3 * whole, rel=0.01)


def test_a_line_counts_what_leaves_beside_nodata(lab):
    grid = Grid(40, 6, 10)
    bed = np.where(grid.x < 300, 20 - 0.001 * grid.x, np.nan)
    lines = [dict(name="bent", points=[[250, 60], [250, 30], [300, 30], [300, 0]])]
    out = lab.run(grid, **river(grid, bed, [dict(box=[290, 0, 300, 60])], 0.001, line=lines))
    assert out.line("bent").values[-1] == pytest.approx(FLOW * grid.height, rel=0.01)


RATING = Series([120.2, 121, 122, 123], [0, 10, 70, 400])


@pytest.mark.parametrize("flow, level", [(5, 120.6), (40, 121.5), (235, 122.5)])
def test_a_rating_sets_the_level(lab, flow, level):
    grid = Grid(30, 11, 10)
    out = lab.run(
        grid,
        terrain=(bed := 120 + 1e-4 * (grid.width - grid.x) + 0.02 * abs(grid.y - 55)),
        manning=np.where(grid.y > 70, 0.06, 0.03),
        duration=15_000,
        inflow=[dict(box=grid.edge("west"), discharge=flow)],
        outflow=[dict(EAST, rating=RATING)],
    )
    assert np.average((bed + out.depth)[:, -1], weights=out.depth[:, -1]) == pytest.approx(
        level, abs=0.02
    )


def beside_a_polder(polder, **outflow):
    """A bank that no flood tops parts a river of 50 m from land of 100 m."""
    grid = Grid(30, 17, 10)
    across = np.select([grid.y < 50, grid.y < 70], [120, 125], polder)
    return grid, dict(
        terrain=across + 1e-4 * (grid.width - grid.x),
        manning=0.03,
        duration=8000,
        inflow=[dict(box=[0, 0, 10, 50], discharge=40)],
        outflow=[dict(EAST, rating=RATING, **outflow)],
    )


@pytest.mark.parametrize("polder", [118, 120, 121])
def test_a_rating_is_not_shared_with_dry_land_behind_a_bank(lab, polder):
    grid, scenario = beside_a_polder(polder)
    assert "box = [290, 0, 300, 50]" in lab.refusal(grid, **scenario)
    scenario["outflow"] = [EAST, dict(EAST, rating=RATING, box=[290, 0, 300, 50])]
    level = (scenario["terrain"] + lab.run(grid, **scenario).depth)[-3, -1]
    assert level == pytest.approx(121.5, abs=0.02)


@pytest.mark.parametrize("points", [[[-5, 50], [305, 50]], [[-5, 40], [305, 52]]])
def test_a_levee_is_a_bank_too(lab, points):
    grid, scenario = beside_a_polder(120)
    scenario["terrain"] = 120 + 1e-4 * (grid.width - grid.x)
    levee = [dict(points=points, crest=124)]
    assert "box = [290, 0, 300, 50]" in lab.refusal(grid, **scenario, levee=levee)


def test_a_braided_river_shares_its_rating(lab):
    grid, scenario = beside_a_polder(120, braided=True)
    scenario["terrain"][:, :10] = 120.03
    levels = (scenario["terrain"] + lab.run(grid, **scenario).depth)[[3, -3], -1]
    assert levels == pytest.approx(121.5, abs=0.02)


def test_a_rough_bed_and_a_high_hollow_are_one_channel(lab):
    grid, scenario = beside_a_polder(122.8)
    scenario["terrain"] += noise(scenario["terrain"], 0.1)
    level = (scenario["terrain"] + lab.run(grid, **scenario).depth)[-5:, -1].mean()
    assert level == pytest.approx(121.5, abs=0.05)


def rated(lab, text):
    grid = Grid(10, 4, 10)
    (lab.folder / "rating.csv").write_text(text)
    outflow = [dict(EAST, rating=str(lab.folder / "rating.csv"))]
    return grid, river(grid, 120 + 0 * grid.x, outflow, 1e-3)


def test_a_rating_may_have_units_and_goes_on_as_mannings_formula(lab):
    rows = f"# gauged\nLevel (ft),Discharge (l/s)\n{120 / 0.3048},0\n{121 / 0.3048},20000\n"
    grid, scenario = rated(lab, rows)
    assert lab.run(grid, **scenario).depth[:, -1] == pytest.approx((80 / 20) ** 0.6, rel=0.005)


@pytest.mark.parametrize(
    "text, words",
    [
        ("0,0\n2,100\n", "not depths"),
        ("discharge,level\n0,120\n100,122\n", 'nor the label "level"'),
        ("0,120\n130,122\n", "first column"),
        ("level,discharge_cfs\n120,0\n122,100\n", 'nor the label "discharge"'),
        ("level (yd2),discharge\n120,0\n122,100\n", "no known unit"),
        ("120,0\n122,1,250\n", "rating.csv:2"),
        ("120,0\n122,100\n121,200\n", "must rise"),
        ("120,0\n121,100\n122,-99\n", "negative"),
        ("120,0\n", "two or more rows"),
        ("# flows in cfs\n120,0\n122,100\n", "both units"),
        ("level,discharge # cfs\n120,0\n122,100\n", "both units"),
        ("level (ft),discharge\n394,0\n400,100\n", "both units"),
        ("level (m),discharge (l/s)\n120,0\n121,900\n# now cfs\n122,990\n", "rating.csv:4"),
        ("121,200\n122,300\n", "a low flow"),
    ],
)
def test_a_doubtful_rating_is_refused(lab, text, words):
    grid, scenario = rated(lab, text)
    assert words in lab.refusal(grid, **scenario)


@pytest.mark.parametrize(
    "outflow, words",
    [
        ([dict(slope=0.001)], "needs an edge, a box or a mask"),
        ([dict(box=[30, 30, 60, 60])], "no water could leave"),
        ([dict(EAST, box=[0, 0, 50, 50])], "no water could leave"),
        ([dict(EAST, box=[0, 0, 100, 50]), EAST], "no later outflow"),
        ([dict(EAST, slope=1000)], "fall over length"),
        ([dict(EAST, slope=0)], "slope"),
        ([dict(EAST, slope=0.001, rating=RATING)], "rating"),
    ],
)
def test_an_outflow_that_cannot_be_meant_is_refused(lab, outflow, words):
    grid = Grid(10, 10, 10)
    assert words in lab.refusal(grid, terrain=0 * grid.x, manning=0.03, duration=1, outflow=outflow)


def clipped_valley():
    """Its river ends at NODATA, and only a hilltop touches the east edge."""
    grid = Grid(150, 40, 10)
    bed = 200 - 0.002 * grid.x + 0.25 * np.maximum(abs(grid.y - 155) / 10 - 2, 0) ** 1.5
    bed[(grid.y < 20) | ((grid.x > 600) & (grid.y < 360))] = np.nan
    inflow = [dict(box=[0, 130, 10, 180], discharge=20)]
    return grid, dict(terrain=bed, manning=0.04, duration=3000, gauge_every=300, inflow=inflow)


@pytest.mark.parametrize("turns, edge", enumerate(["east", "north", "west", "south"]))
def test_an_edge_that_the_river_cannot_reach_is_refused(lab, turns, edge):
    bed = np.rot90(clipped_valley()[1]["terrain"], turns)
    grid = Grid(bed.shape[1], bed.shape[0], 10)
    words = lab.refusal(grid, terrain=bed, manning=0.04, duration=1, outflow=[dict(edge=edge)])
    x, y = map(float, re.findall(r"rim, at x = (\S+), y = (\S+), ends at NODATA", words)[0])
    assert bed[(grid.x == x) & (grid.y == y)] == np.nanmin(bed)


def test_the_box_that_the_refusal_offers_lets_the_river_out(lab):
    grid, scenario = clipped_valley()
    words = lab.refusal(grid, **scenario, outflow=[EAST])
    box = [float(text) for text in re.findall(r"box = \[(.*?)\]", words)[0].split(",")]
    out = lab.run(grid, **scenario, outflow=[EAST, dict(box=box)])
    assert np.diff(out.series("balance", "outflow").values)[-1] / 300 == pytest.approx(20, rel=0.01)
    assert out.depth[24, 59] == pytest.approx(out.depth[24, 30], rel=0.05)


@pytest.mark.parametrize(
    "more",
    [
        pytest.param({}, id="a closed basin"),
        pytest.param(dict(outflow=[dict(EAST, spillway=True)]), id="a spillway"),
        pytest.param(dict(outflow=[EAST], initial_level=230), id="a full reservoir"),
        pytest.param(
            dict(outflow=[EAST], level=[dict(mask=clipped_valley()[0].x == 595, level=199.5)]),
            id="a coast",
        ),
    ],
)
def test_a_wall_that_is_meant_is_accepted(lab, more):
    grid, scenario = clipped_valley()
    assert lab.run(grid, **scenario | more | dict(duration=10)).depth.max() > 0


def low_valley(slope, bank, is_clipped):
    """A channel at y = 100 in a flood plain, which is `bank` above the channel's end."""
    grid = Grid(100, 30, 10)
    end = 895 if is_clipped else grid.width
    bed = 20 + slope * np.maximum(end - grid.x, 0) + bank * (abs(grid.y - 100) > 30)
    bed[(grid.x > end) & (grid.y < 200)] = np.nan
    return grid, dict(terrain=bed, manning=0.03, duration=1)


@pytest.mark.parametrize(
    "slope, bank", [(0, 1), (0.0005, 0.3), (0.002, 1.5), (0.02, 1.5), (0.002, 5)]
)
@pytest.mark.parametrize(
    "is_clipped, outflow",
    [
        (True, EAST),
        (True, dict(box=[890, 150, 900, 190])),
        (False, dict(box=[990, 150, 1000, 190])),
    ],
)
def test_an_outflow_on_the_bank_is_refused(lab, slope, bank, is_clipped, outflow):
    grid, scenario = low_valley(slope, bank, is_clipped)
    words = lab.refusal(grid, **scenario, outflow=[outflow])
    assert abs(float(re.findall(r"y = (\S+), ends at", words)[0]) - 100) < 30
    assert "spillway = true" in words


def test_a_river_that_starts_wet_is_no_full_lake(lab):
    grid, scenario = low_valley(0.002, 1, True)
    assert "wall" in lab.refusal(grid, **scenario, outflow=[EAST], initial_depth=2 + 0 * grid.x)


@pytest.mark.parametrize("outflow", [EAST, dict(box=[990, 40, 1000, 290])])
@pytest.mark.parametrize(
    "x, radius, depth", [(500, 10, 3), (200, 140, 3), (900, 30, 3), (50, 30, 20)]
)
def test_a_pit_beside_nodata_is_no_rivers_end(lab, outflow, x, radius, depth):
    grid = Grid(100, 30, 10)
    bed = 20 - 0.001 * grid.x + noise(grid.x, 0.05)
    bed -= depth * (np.hypot(grid.x - x, grid.y - 30) < radius)
    bed[grid.y < 30] = np.nan
    assert stated_slopes(lab.run(grid, terrain=bed, manning=0.03, duration=1, outflow=[outflow]))


def test_neither_a_pier_in_a_deep_pool_nor_an_islet_is_a_rivers_end(lab):
    grid = Grid(30, 9, 10)
    bed = 20 - 0.001 * grid.x - 10 * (np.hypot(*grid.axes(0)) < 25)
    bed[4, 15] = bed[:3, :5] = np.nan
    bed[1, 1:3] = 0
    assert stated_slopes(lab.run(grid, terrain=bed, manning=0.03, duration=1, outflow=[EAST]))


def two_valleys(slope, ridge, bumps=0):
    """Both fall to the east. The northern one ends 1 m higher, and has no outflow."""
    grid = Grid(120, 41, 10)
    aside = np.minimum(abs(grid.y - 105), abs(grid.y - 305))
    bed = 20 - slope * grid.x + (grid.y > 205) + np.where(aside > 40, ridge, 0)
    return grid, dict(
        terrain=bed + noise(bed, bumps),
        manning=0.03,
        duration=1,
        inflow=[dict(x=25, y=y, discharge=20) for y in (105, 305)],
        outflow=[dict(box=[1190, 50, 1200, 160])],
    )


@pytest.mark.parametrize("bumps", [0, 0.1])
@pytest.mark.parametrize("slope, ridge", [(5e-4, 1), (0.002, 30), (0.01, 8), (0.002, np.nan)])
def test_a_second_river_needs_an_outflow_too(lab, slope, ridge, bumps):
    grid, scenario = two_valleys(slope, ridge, bumps)
    scenario["terrain"] = dict(file=scenario["terrain"], walls="all")
    x, y = re.findall(r"x = (\S+), y = (\S+), ends at", lab.refusal(grid, **scenario))[0]
    assert float(x) > 1000 and abs(float(y) - 305) <= 40
    assert stated_slopes(lab.run(grid, **scenario | dict(inflow=scenario["inflow"][:1])))
    assert stated_slopes(lab.run(grid, **scenario | dict(outflow=[EAST])))


def test_a_valley_that_gets_only_rain_fills_behind_a_wall_as_behind_high_ground(lab):
    grid, scenario = two_valleys(0.002, 3)
    scenario |= dict(inflow=[], rain=[dict(rate=100, box=[0, 0, 1180, 410])], duration=1800)
    scenario["outflow"] = [one | dict(spillway=True) for one in scenario["outflow"]]
    dam = (grid.x > 1180) & (grid.y > 205)
    wall, ground = (
        lab.run(grid, **scenario | dict(terrain=np.where(dam, top, scenario["terrain"]))).depth
        for top in (np.nan, 40)
    )
    assert wall[(grid.x == 1175) & (grid.y == 305)] > 0.2
    assert wall[~dam] == pytest.approx(ground[~dam], abs=0.001)


@pytest.mark.parametrize("edge, sides", [("north", 0.02), ("west", 0.02), ("west", 0)])
@pytest.mark.parametrize(
    "water", [dict(inflow=[dict(box=[0, 100, 10, 200], discharge=20)]), dict(rain=[dict(rate=9)])]
)
def test_an_outflow_on_the_wrong_edge_is_refused(lab, edge, sides, water):
    grid = Grid(80, 30, 10)
    bed = 20 - 0.002 * grid.x + sides * abs(grid.y - 150) + noise(grid.x, 0.02)
    scenario = dict(terrain=bed, manning=0.03, duration=1, outflow=[dict(edge=edge)])
    assert "rim, at x = 795" in lab.refusal(grid, **scenario, **water)


@pytest.mark.parametrize("slope", [0, 0.001, 0.004])
@pytest.mark.parametrize("sides, degrees", [(0, 0), (0, 30), (0.005, 0), (0.05, 0)])
def test_the_pond_above_a_weir_may_reach_the_walls_beside_and_behind_it(lab, slope, sides, degrees):
    grid = Grid(150, 30, 10)
    weir = abs(grid.axes(np.radians(degrees), (1100, 150))[0]) < 20
    bed = 20 - slope * grid.x + sides * abs(grid.y - 150) + 3 * weir + noise(grid.x, 0.02)
    inflow = [dict(x=105, y=195, discharge=20)]
    out = lab.run(grid, terrain=bed, manning=0.03, duration=1, inflow=inflow, outflow=[EAST])
    assert stated_slopes(out)


@pytest.mark.parametrize("draw", range(5))
def test_rough_level_ground_has_no_valley(lab, draw):
    grid = Grid(70, 50, 10)
    bed = np.random.default_rng(draw).random(grid.x.shape)
    water = dict(inflow=[dict(x=205, y=205, discharge=2)], rain=[dict(rate=9)])
    assert stated_slopes(
        lab.run(grid, terrain=bed, manning=0.03, duration=1, outflow=[EAST], **water)
    )


def test_outflows_have_the_same_bits_on_a_cluster(lab, start_job):
    """The grid spans two squares of slopes, and the cuts cross each kind of outflow."""
    grid = Grid(600, 48, 5)
    bed = 120 + 0.002 * grid.x + 0.01 * abs(grid.y - 120) + noise(grid.x, 0.05)
    bed[grid.y > 200 + 20 * np.sin(grid.x / 50)] = np.nan
    scenario = lab.write(
        grid,
        terrain=bed,
        manning=0.03,
        duration=600,
        gauge_every=100,
        hazard="UK",
        initial_depth=0.3 + 0 * grid.x,
        rain=[dict(rate=100)],
        outflow=[dict(edge="south"), dict(mask=grid.y > 150), dict(edge="west", rating=RATING)],
    )
    serial = run(program("polder-flood-serial"), scenario, "--out", lab.folder / "serial")
    command = program("polder-flood"), scenario, "--exchange-every", 4, "--out", lab.folder / "out"
    job = start_job("--shape 2x3 --local 6", *command)
    assert job.finish().digest == serial.digest
    for name in "balance.csv", "greatest_hazard.tif", "arrival_time.tif":
        assert (lab.folder / "out" / name).read_bytes() == (
            lab.folder / "serial" / name
        ).read_bytes()


def test_a_cluster_refuses_a_dammed_river_too(lab, start_job):
    grid, scenario = clipped_valley()
    file = lab.write(grid, **scenario, outflow=[EAST])
    job = start_job(
        "--shape 2x3 --local 6", program("polder-flood"), file, "--out", lab.folder / "o"
    )
    result = job.finish()
    assert result.status == 1 and "at x = 595, y = 175, ends at NODATA" in result.stderr
