"""A hot start's river file begins at the state's time, just after a flood. The control keeps the past rows."""

import numpy as np

from rig import CONTROL, bug, right
from flood_kit import forecast, grid, series

grid("bed.tif", np.full((6, 200), -5), 100)
SCENARIO = """terrain = "bed.tif"
manning = 0.02
time_step = 4
gauge_every = 100
level = [{edge = "west", level = 0, open = true}]
inflow = [{x = 19800, y = 300, radius = 300, discharge = "river.csv"}]
gauge = [{name = "mouth", x = 1000, y = 300}]
"""
rows = [(0, 20), (4000, 2000), (9000, 2000), (12000, 200), (24000, 200)]
series("river.csv", rows)
due = forecast("whole", SCENARIO + "initial_level = 0\nduration = 24000").gauge("mouth")[120:]
forecast("first", SCENARIO + "initial_level = 0\nduration = 12000")
series("river.csv", rows if CONTROL else rows[3:])
got = forecast("second", SCENARIO + 'initial_state = "first/state.zarr"\nduration = 24000').gauge(
    "mouth"
)
error = abs(got - due).max()
(bug if error > 0.01 else right)(f"the hot start is {error:.5f} m off the unbroken run")
