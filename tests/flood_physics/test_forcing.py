"""Large inflows, masks of held levels, and arrival times."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Series


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def burst(cell, discharge):
    grid = Grid(40, 30, cell)
    return grid, dict(
        terrain=50 + 0.05 * abs(grid.y - 15 * cell) - 0.01 * grid.x,
        manning=0.04,
        duration=10 * cell,
        outflow=[dict(edge="east")],
        inflow=[dict(x=10.5 * cell, y=14.5 * cell, discharge=discharge)],
    )


@pytest.mark.parametrize("cell, discharge", [(1, 2000), (5, 10_000), (0.5, 20_000), (30, 1e6)])
def test_a_large_inflow_at_a_point_all_comes_in(lab, cell, discharge):
    grid, scenario = burst(cell, discharge)
    out, volume = lab.run(grid, **scenario), 10 * cell * discharge
    assert out.series("balance", "inflow").values[-1] == pytest.approx(volume, rel=1e-6)
    left = out.series("balance", "outflow").values[-1]
    assert out.depth.sum() * cell**2 + left == pytest.approx(volume, rel=1e-6)


def test_an_inflow_that_no_cell_could_take_is_refused(lab):
    grid, scenario = burst(1, 1e9)
    assert "radius" in lab.refusal(grid, **scenario)


def coast(mask):
    grid = Grid(60, 30, 20)
    return grid, dict(
        terrain=-2 + 0.004 * grid.x + 0.0025 * abs(grid.y - 290),
        manning=0.04,
        duration=900,
        initial_level=0.5,
        level=[dict(mask=mask(grid.x < 20), level=0.5)],
        inflow=[dict(x=1150, y=290, discharge=30)],
    )


def test_a_mask_may_have_any_one_value_or_state_it(lab):
    masks = [lambda sea: sea, lambda sea: 255 * sea, lambda sea: dict(file=1 + sea, value=2)]
    depths = [lab.run(grid, **scenario).depth for grid, scenario in map(coast, masks)]
    assert depths[0][15, 45] > 0.1 and (depths == depths[0]).all()


@pytest.mark.parametrize(
    "mask, words",
    [
        (lambda sea: 1 + sea, "value = 2 }"),
        (lambda sea: sea + 3 * sea[:, ::-1], "from 1 to 3"),
        (lambda sea: 1 + 0 * sea, "covers all the ground"),
        (lambda sea: dict(file=1 + sea, value=3), "no cell of 3"),
    ],
)
def test_a_mask_of_classes_or_of_all_ground_is_refused(lab, mask, words):
    grid, scenario = coast(mask)
    refusal = lab.refusal(grid, **scenario)
    assert words in refusal and ".tif" in refusal


def test_a_mask_may_cover_all_ground_only_as_a_lake_with_nothing_else(lab):
    grid, scenario = coast(lambda sea: 1 + 0 * sea)
    lake = dict(level=[dict(mask=grid.x > 0, level=5)])
    assert "covers all the ground" in lab.refusal(grid, **scenario | lake)
    del scenario["inflow"]
    assert "covers all the ground" in lab.refusal(grid, **scenario)
    assert lab.run(grid, **scenario | lake).depth == pytest.approx(
        5 - scenario["terrain"], abs=1e-5
    )


def wave_in_rain(**more):
    grid = Grid(120, 4, 10)
    scenario = dict(
        terrain=10 - 0.001 * grid.x,
        manning=0.04,
        duration=2800,
        gauge_every=10,
        rain=[dict(rate=5)],
        inflow=[
            dict(box=grid.edge("west"), discharge=Series([0, 1800, 1860, 1e4], [0, 0, 20, 20]))
        ],
        outflow=[dict(edge="east")],
        gauge=[dict(name=str(x), x=x, y=15) for x in (105, 505)],
    )
    return grid, scenario | more


@pytest.mark.parametrize("more, depth", [({}, 0.1), (dict(arrival_depth=0.4), 0.4)])
def test_the_arrival_time_is_the_floods_and_not_the_rains(lab, more, depth):
    grid, scenario = wave_in_rain(**more)
    out = lab.run(grid, **scenario)
    for x in 105, 505:
        times, depths = out.gauge(str(x), "depth")
        first = times[np.argmax(depths >= depth)]
        assert 1800 < first - 10 < out.raster("arrival_time")[2, x // 10] <= first
    assert out.peak[2, -1] > 0.001 and out.raster("arrival_time")[2, -1] == 0  # NODATA


@pytest.mark.parametrize("depth", [0.0005, 10])
def test_an_arrival_depth_that_cannot_be_meant_is_refused(lab, depth):
    grid, scenario = wave_in_rain(arrival_depth=depth)
    assert "arrival_depth is in metres" in lab.refusal(grid, **scenario)


def test_a_hot_start_keeps_the_arrival_depth_with_its_peaks(lab):
    grid, scenario = wave_in_rain(duration=2000)
    first = lab.run(grid, **scenario, arrival_depth=0.2)
    state = str(first.folder / "state.zarr")
    scenario |= dict(duration=2100, initial_state=state)
    reached = first.peak >= 0.2
    second = lab.run(grid, **scenario)
    times = second.raster("arrival_time")
    assert np.array_equal(times > 0, second.peak >= 0.2)
    assert reached.any() and (times[reached] == first.raster("arrival_time")[reached]).all()
    assert "arrival_depth = 0.2" in lab.refusal(grid, **scenario, arrival_depth=0.02)
    scenario |= dict(initial_state=dict(file=state, keep_peaks=False), arrival_depth=0.02)
    assert lab.run(grid, **scenario).raster("arrival_time")[2, 0] == 2000


@pytest.mark.parametrize("slope", [0.002, 0.008, 0.011, 0.013, 0.016, 0.02, 0.03, 0.05])
def test_a_river_comes_over_the_edge_with_a_current_and_is_steady(lab, slope):
    """Its Froude number is 1 at a slope of 0.01."""
    grid = Grid(40, 4, 10)
    out = lab.run(
        grid,
        terrain=50 - slope * grid.x,
        manning=0.03,
        duration=1500,
        gauge_every=7.3,
        inflow=[dict(box=grid.edge("west"), discharge=80)],
        outflow=[dict(edge="east")],
        gauge=[dict(name="edge", x=5, y=15)],
    )
    late = out.gauge("edge", "depth").values[-20:]
    assert np.ptp(late) < 0.001
    if slope < 0.01:
        normal = (2 * 0.03 / slope**0.5) ** 0.6
        assert normal < late[-1] < normal + (2 / normal) ** 2 / (2 * 9.81)
