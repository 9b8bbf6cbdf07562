# An accepted update of weather ended the run

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A gap just east of the terrain passed the check, and failed the run later.

**Cause:** The check's nodes reached less far beyond the terrain than the run's.

**Fix:** It covers all that the run's widest nodes span, with every cell of that rim.

**Cost:** Rank 0 reads four more strips for each of an update's times.

**Test:** `tests/flood_files/test_live_grids.py`.
