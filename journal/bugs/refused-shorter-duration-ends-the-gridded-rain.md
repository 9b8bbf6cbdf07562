# A shorter duration that was refused still ended the gridded rain

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A stopped forecast was resumed with a `duration` that it had passed. It said `kept the old duration`, and ran to its old end with 93 mm of rain in place of 480.

**Cause:** Fixed grids of rain were read once, up to the duration in the scenario file. Series files were also checked only up to that, so one that had been cut to the shorter duration was taken, and held its last value from there on.

**Fix:** [What depends on the duration is made for the one in force](../flood-refused-updates.md).

**Test:** `tests/flood_files/test_refused_updates.py`.
