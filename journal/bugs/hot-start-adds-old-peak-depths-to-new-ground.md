# A hot start added old peak depths to new ground

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 3.5 m on a new bank, where the water had reached 1.5 m.

**Cause:** The greatest level was the greatest depth over the present ground.

**Fix:** A hot start that records the level has [its own record](greatest-level-in-a-breach-is-metres-too-low.md) of it, which the state
carries and which is moved by the change of the terrain.

**Cost:** As there. All workers of such a run read the scenario.

**Test:** `tests/flood_files/test_high_water.py`.

Moving the greatest depths instead would have shown depths that never were. A run in between that does not record the level still loses it
on ground that it changes.
