# The greatest level in a breach was metres too low

**Found by:** independent testing of the forecast, by a model.

**How it showed:** -0.33 m where the gauge had 3.81 m.

**Cause:** It was the greatest depth over the final ground.

**Fix:** Where the ground may move, the level's height above the terrain has a record of its own, and `peak_time` goes by it.

**Cost:** With `greatest_level` and a breach or a hot start, 4 bytes a cell and a loop in each step.

**Test:** `tests/flood_files/test_high_water.py`.

A job must keep its declarations. So a new job marks its scenario's digest, and one of 0.4.0 goes on without the record.
