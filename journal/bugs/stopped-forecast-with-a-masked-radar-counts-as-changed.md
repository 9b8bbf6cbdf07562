# A stopped forecast of 0.4.0 took its unchanged radar file for changed

**Found by:** independent testing of earlier fixes, by a model, which stopped 490 scenarios of the tests with 0.4.0 and resumed them.

**How it showed:** "radar.nc has changed since the job first read it", for a netCDF file with no `_FillValue` whose masked pixels lay beside the terrain.

**Cause:** A fix had made netCDF's default fill value missing. The save has digests of whole decoded blocks, with that value in them.

**Fix:** The value is blanked after its block is checked.

**Cost:** None.

**Test:** `tests/flood/test_old_readings.py`.
