# A valley that got only rain was dammed

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A village had 3.2 m for 0.33 m.

**Cause:** Water was followed only from inflows and from the middle of each rain, and not at all from live grids.

**Fix:** A pond is raised from each stretch of the rim under rain, and judged as one on a course is. The files cannot tell whether the wall
is meant, so it is refused with both remedies.

**Cost:** Such a scenario needs an outflow or `spillway = true`.

**Test:** `tests/flood_physics/test_dammed_valleys.py`.
