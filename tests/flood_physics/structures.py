"""Weirs, levees, breaches and a contraction."""

import numpy as np

from flood_physics import truth
from flood_physics.cases import both, case, hump, late, ramp
from flood_physics.lab import Figure
from flood_physics.truth import G


def over_crest(lab, oblique, crest, side, q, tail):
    """The energy head above a crest 2 m high and `crest` cells long, with sides of 1 in `side`."""
    angle = lab.angle(oblique, 10, 35)
    grid = lab.grid(64, 28 if oblique else 4, 2)
    s = grid.axes(angle, (65, grid.height / 2) if crest % 2 else None)[0]
    beyond = abs(s) - crest * (np.cos(angle) + np.sin(angle) if crest == 1 else 1)
    bed = np.clip(2 - beyond / side, 0, 2) if side else 2.0 * (beyond < 0)
    flow = q * grid.height / np.cos(angle)
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.01,
        duration=400,
        initial_depth=np.maximum(2 + np.where(s < 0, max(tail, 0), tail) - bed, 0),
        inflow=[dict(box=[0, 0, 8, grid.height], discharge=ramp(flow, 60))],
        level=[dict(edge="east", level=2 + tail)],
    )
    depth = out.depth[(s > -30) & (s < -16)].mean()
    return depth - 2 + (flow / grid.height / depth) ** 2 / (2 * G)


@both("levee", crest=3, side=3, low=0.88, high=1.08)
@both("weir-thin", crest=1, side=0, low=0.78, high=1.15)
@both("weir", crest=4, side=0, low=0.78, high=1.08)
def free_weir(lab, oblique, crest, side, low, high):
    """Square crests pass 0.85 of critical flow (ISO 3846), and those with ramps nearly all."""
    q = truth.weir_flow(lab.pick(0.5, 1.2))
    share = q / truth.weir_flow(max(over_crest(lab, oblique, crest, side, q, tail=-1), 1e-9))
    yield Figure("share of critical flow", share, 1, low, high + 0.1 * oblique)


@both("levee-drowned", crest=3, side=3)
@both("weir-drowned", crest=4, side=0)
def drowned_weir(lab, oblique, crest, side):
    """Energy is kept up to the crest, and momentum beyond it. Edges and ramps move the loss."""
    tail = lab.pick(0.7, 1.1)
    q = lab.pick(0.55, 0.65) * (G * tail**3) ** 0.5
    force = q * q / (2 + tail) + G * (2 + tail) ** 2 / 2
    on = truth.root(
        lambda h: q * q / h + G * (2 + h) ** 2 / 2 - force, truth.critical_depth(q), tail
    )
    exact = on + (q / on) ** 2 / (2 * G)
    head = over_crest(lab, oblique, crest, side, q, tail)
    yield Figure("head, m", head, exact, (0.9 if side else 0.95) * exact, 1.15 * exact)


@case("breach-held-lake", gaps=[12], held=True)
@case("breach-oblique-narrow", gaps=[4], thick=2, oblique=True, low=0.6, high=1.1)
@case("breach-oblique", gaps=[16], thick=2, oblique=True)
@case("breach-below-slope", gaps=[12], fall=0.02)
@case("breach-nodata", gaps=[12], bank=np.nan, street=True)
@case("breach-low-banks", gaps=[12], bank=0.4)
@case("breach-pair", gaps=[10, 8, 10])
@case("breach-pier", gaps=[8, 3, 8])
@case("breach-wide", gaps=[40])
@case("breach-narrow", gaps=[4], low=0.68, high=1.05)
def breach(
    lab, gaps, thick=4, oblique=False, bank=3, fall=0, street=False, held=False, low=0.72, high=1
):
    """A lake runs through gaps with no sill. `gaps` alternates open and shut widths in cells.

    The jet contracts, so it passes 0.84 of critical flow for the full width. A lake that is `held`
    must give the same as one that is fed: its water has no speed to add to its level.
    """
    head, angle = lab.pick(0.6, 0.8) * np.fmin(bank, 2), lab.angle(oblique, 5, 40)
    gaps = [round(gap * lab.pick(1, 1.15)) for gap in gaps]
    span, width = sum(gaps), sum(gaps[::2])
    radius, apron = max(round(1.5 * span), 24), 16
    grid = lab.grid(
        radius + 2 + thick + apron + radius * np.sin(angle), 2 * radius + 4 + span % 2, 1
    )
    s, across = grid.axes(angle, (radius + 2, grid.height / 2))
    distance, aside = np.hypot(s, across), abs(across) > span / 2
    shut = np.searchsorted(np.cumsum([0, *gaps]) - span / 2, across) % 2 == 0
    bed = 10 - 0.05 * np.maximum(s - thick, 0) + fall * np.maximum(-s, 0)
    bed[(s < 0) & aside] += 5 * fall  # the slope is a shallow dip too
    bed[(s > 0) & (s < thick) & shut] += bank
    bed[street & aside & (s > thick + 2)] += 5
    bed[street & (abs(s - thick - 8) < 1) & (abs(across) < 1)] += 1.5  # a van
    bed[(s < thick) & (distance > radius)] = np.nan
    rim = (s < 0) & (abs(distance - radius + 1) < 1)
    if held:
        supply = dict(level=[dict(mask=rim, level=10 + head)])
    else:
        x, y = radius + 2 - radius * np.cos(angle), grid.height / 2 - radius * np.sin(angle)
        supply = dict(
            inflow=[
                dict(x=x, y=y, radius=0.7 * radius, discharge=0.85 * width * truth.weir_flow(head))
            ]
        )
    time = 4 * round(3 * radius**2 / (width * (G * head) ** 0.5) + radius / (G * head) ** 0.5)
    out = lab.run(
        grid,
        terrain=bed,
        manning=0.01,
        duration=time,
        gauge_every=time / 4,
        initial_depth=np.maximum(10 + head - bed, 0) * (s < 0),
        outflow=[dict(edge=edge) for edge in ("east", "north", "south")],
        **supply,
    )
    flow = np.diff(out.series("balance", "outflow").values)[-1] / (time / 4)
    head = (bed + out.depth)[rim].mean() - 10
    yield Figure("share of critical flow", flow / width / truth.weir_flow(head), 0.84, low, high)


@case("contraction")
def contraction(lab):
    """Square abutments halve a channel, for Borda and Carnot's loss with Weisbach's jet.

    HEC-RAS's coefficients for abrupt changes give 1.05, and fine grids with no eddy viscosity 1.3.
    """
    grid, deep, manning = lab.grid(150, 16, 2), lab.pick(1.5, 2.5), 0.02
    s, across = grid.axes(0, (60, 16))
    q = lab.pick(0.18, 0.21) * (G * deep**3) ** 0.5
    bed = (deep - 1.5 * truth.critical_depth(q)) * hump(s, 226, 12) + 5 * (
        (abs(s) < 16) & (abs(across) > 8)
    )
    out = lab.run(
        grid,
        terrain=bed,
        manning=manning,
        duration=800,
        gauge_every=2,
        initial_depth=np.maximum(deep - bed, 0) * (s < 226),
        inflow=[dict(box=[0, 0, 8, 32], discharge=ramp(32 * q, 20))],
        level=[dict(edge="east", level=0)],
        gauge=[dict(name="above", x=17, y=15), dict(name="below", x=257, y=15)],
    )
    above, below = (late(out.gauge(name)).mean() for name in ("above", "below"))
    afflux = above - below - (manning * q) ** 2 / below ** (10 / 3) * (240 + 3 * 32)
    yield Figure(
        "afflux, throat's velocity heads", afflux * 2 * G / (2 * q / below) ** 2, 0.48, 0.3, 1.35
    )
