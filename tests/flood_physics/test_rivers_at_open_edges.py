"""A river crosses an open edge at the sea's level, and waves still leave."""

import numpy as np
import pytest

from flood_physics.lab import Grid, Lab, Series, check, conserved, small
from local_cluster import program, run

DAY = 86_400
BAY = Grid(100, 5, 200)


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def walled(terrain):
    return {"file": terrain, "walls": "all"}


def bay(river, sea=0, **more):
    """Its northern row is another valley."""
    terrain = np.select([BAY.y == 900, BAY.y == 700], [3 + BAY.x / 1000, np.nan], -5)
    terrain[0, :2] = np.nan
    return (
        dict(
            terrain=walled(terrain),
            manning=0.02,
            gauge_every=100,
            level=[{"edge": "west", "level": sea, "open": True}],
            inflow=[{"box": [19_800, 0, 20_000, 600], "discharge": river}],
            gauge=[{"name": "mouth", "x": 100, "y": 300}, {"name": "quay", "x": 19_000, "y": 300}],
            **({} if "initial_state" in more else {"initial_level": 0}),
        )
        | more
    )


def surge(lab, river, when, **more):
    """How the quay's level changes."""
    times = np.array([-when, *range(-3000, 16_001, 100)])
    sea = Series(when + times, 0.5 * np.exp(-((times / 900) ** 2)))
    out = lab.run(BAY, **bay(river, sea, duration=when + 16_000, **more))
    check([conserved(out)])
    levels = out.gauge("quay").values[(when - 3000) // 100 :]
    return levels - levels[0]


@pytest.mark.parametrize("reaches_the_sea", [True, False])
def test_a_river_leaves_the_sea_at_an_open_edge_at_its_level(lab, reaches_the_sea):
    grid = Grid(60, 10, 50)
    out = lab.run(
        grid,
        terrain=walled(np.where((grid.x == 525) & (not reaches_the_sea), np.nan, -4.0)),
        manning=0.02,
        initial_level=0,
        duration=20000,
        inflow=[
            {"box": [2950, 0, 3000, 500], "discharge": Series([0, 3600, 20000], [0, 1500, 1500])}
        ],
        level=[{"edge": "west", "level": 0, "open": True}],
    )
    check(
        [small("highest", out.peak[5, 1] - 4, 0.05), small("last", abs(out.depth[5, 1] - 4), 0.02)]
    )


def test_a_flood_before_the_run_does_not_change_an_open_edge(lab):
    grid = Grid(40, 4, 100)

    def depth(river):
        return lab.run(
            grid,
            terrain=0 * grid.x - 5,
            manning=0.02,
            initial_level=0,
            duration=2000,
            inflow=[{"box": grid.edge("east"), "discharge": river}],
            level=[{"edge": "west", "level": Series([0, 300, 2000], [0, 0.5, 0]), "open": True}],
        ).depth

    plain = depth(Series([0, 2000], [20, 20]))
    assert np.array_equal(depth(Series([-4000, -2000, 0, 2000], [20, 3000, 20, 20])), plain)


def test_a_flood_that_has_passed_leaves_no_echo(lab):
    river = Series([0, 10_000, 20_000, 3 * DAY], [20, 3000, 20, 20])
    change = surge(lab, river, 2 * DAY) - surge(lab, 0, 2 * DAY)
    check([small("change", abs(change).max(), 0.01)])


@pytest.mark.parametrize("ridge", [np.nan, 60])
def test_a_river_in_another_valley_leaves_no_echo(lab, ridge):
    valley = dict(
        terrain=walled(np.where(BAY.y == 700, ridge, bay(0)["terrain"]["file"])),
        inflow=[{"box": [19_800, 800, 20_000, 1000], "discharge": 1500}],
        outflow=[{"box": [400, 800, 600, 1000], "slope": 0.001}],
    )
    change = surge(lab, 0, 4000, time_step=8, **valley) - surge(lab, 0, 4000, time_step=8)
    check([small("change", abs(change).max(), 0.001)])


def test_a_steady_river_neither_doubles_a_surge_nor_reflects_it(lab):
    plain, levels = (surge(lab, river, DAY, manning=0.005) for river in (0, 1000))
    check(
        [
            small("peak", abs(levels.max() - plain.max()), 0.05),
            small("echo", abs(levels[100:]).max(), 0.05),
        ]
    )


def test_a_flood_wave_neither_lifts_the_mouth_nor_draws_it_down(lab):
    river = Series([0, 4000, 9000, 12_000, DAY], [20, 2000, 2000, 200, 200])
    out = lab.run(BAY, **bay(river, duration=DAY, manning=0.035))
    check([small("level", abs(out.gauge("mouth").values).max(), 0.06)])


def test_a_river_behind_a_barrier_does_not_draw_the_sea_down(lab):
    barrier = {"points": [[4000, -100], [4000, 650]], "crest": 9}
    out = lab.run(BAY, **bay(1500, duration=20_000, levee=[barrier]))
    assert not out.gauge("mouth").values.any()


def test_a_hot_start_on_a_cluster_needs_no_past_rows_of_its_river(lab, start_job):
    times, flows = [0, 4000, 9000, 12_000, 15_000], [20, 2000, 2000, 200, 200]
    whole, first = (
        lab.run(BAY, **bay(Series(times, flows), duration=end, time_step=8))
        for end in (15_000, 12_000)
    )
    state = str(first.folder / "state.zarr")
    today = bay(Series(times[3:], flows[3:]), duration=15_000, time_step=8, initial_state=state)
    file = lab.write(BAY, **today)
    arguments = file, "--out", file.parent / "out"
    assert run(program("polder-flood-serial"), *arguments).digest == whole.outcome.digest
    job = start_job("--shape 2x2 --local 2 --protect off", program("polder-flood"), *arguments)
    assert job.finish().digest == whole.outcome.digest
