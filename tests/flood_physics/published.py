"""Published cases. Each takes a Lab and the folder of its data, which is not ours to ship."""

import numpy as np
from osgeo import gdal

from flood_physics.lab import Figure, near, small


def columns(file):
    return np.loadtxt(file, delimiter=",", skiprows=1).T


def rms(errors):
    return np.sqrt(np.mean(np.square(errors)))


def malpasset(lab, data):
    out, terrain = lab.run_file(data / "scenario.toml"), gdal.Open(str(data / "terrain.tif"))
    west, cell, _, north, _, _ = terrain.GetGeoTransform()
    rows, across = np.nonzero(out.peak > 0.1)
    x, y = west + cell * (across + 0.5), north - cell * (rows + 0.5)
    level = (terrain.ReadAsArray() + out.peak)[rows, across]
    # They lie on the banks, so each is held against the nearest water.
    marks = columns(data / "police.csv")[1:].T
    yield small(
        "police marks, RMS, m",
        rms([level[np.hypot(x - a, y - b).argmin()] - z for a, b, z in marks]),
        3.5,
    )
    names, peaks = columns(data / "scale-model.csv")
    yield small(
        "scale model's peaks, RMS, m",
        rms([out.gauge(f"{n:.0f}").values.max() for n in names] - peaks),
        4.5,
    )
    for name, failed in ("B", 1240), ("C", 1420):
        times, depths = out.gauge(name, "depth")
        yield near(f"arrival at transformer {name}, s", times[np.argmax(depths > 0.1)], failed, 0.1)
    yield Figure("greatest speed, m/s", out.speed.max(), np.nan, 0, 46)  # Ritter's front for 55 m


def isolated_building(lab, data):
    out, (times, *measured) = lab.run_file(data / "scenario.toml"), columns(data / "depths.csv")
    errors = [
        rms(np.interp(times, *out.gauge(f"G{i + 1}", "depth")) - h) for i, h in enumerate(measured)
    ]
    yield small("G1 to G5, mean RMS, m", np.mean(errors[:5]), 0.025)
    yield small("reservoir, RMS, m", errors[5], 0.018)


def ea_test4(lab, data):
    out, (times, *depths) = lab.run_file(data / "scenario.toml"), columns(
        data / "reference-acc-1m-every-600s.csv"
    )
    gauges = [out.gauge(f"g{i + 1}", "depth") for i in range(6)]
    peaks = columns(data / "gauges.csv")[4]
    yield small("worst peak, m", abs([g.values.max() for g in gauges] - peaks).max(), 0.01)
    yield small(
        "worst RMS, m", max(rms(np.interp(times, *g) - h) for g, h in zip(gauges, depths)), 0.01
    )


def ea_test8a(lab, data):
    out, (times, *depths) = lab.run_file(data / "scenario.toml"), columns(
        data / "lisflood-depths.csv"
    )
    ours = np.array([np.interp(times, *out.gauge(f"P{i + 1}", "depth")) for i in range(9)])
    yield small("mean error of nine gauges, m", abs(ours - depths).mean(), 0.04)
    yield Figure("peak at P1, m", ours[0].max(), 0.6, 0.5, 0.65)
    yield Figure("final depth at P3, m", ours[2, -1], 0.73, 0.66, 0.8)


def merewether(lab, data):
    out = lab.run_file(data / "scenario.toml")
    levels = np.array([out.gauge(name).values[-1] for name in ("p0", "p1", "p4")])
    yield small("worst against TUFLOW, m", abs(levels - [20.08, 18.36, 22.77]).max(), 0.15)
    yield small("worst against the survey, m", abs(levels - [19.98, 18.38, 23.01]).max(), 0.3)


CASES = {
    case.__name__.replace("_", "-"): case
    for case in (malpasset, ea_test8a, merewether, ea_test4, isolated_building)
}
