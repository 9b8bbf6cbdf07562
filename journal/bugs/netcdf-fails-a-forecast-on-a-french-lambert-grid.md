# NetCDF results failed a forecast on a French Lambert grid

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The run ended at its first rasters.

**Cause:** GDAL reports a failure for a projection that CF cannot state, and any failure ended the writing.

**Fix:** That call may fail. Where it leaves no grid mapping, we write one with `crs_wkt`.

**Test:** `tests/flood_files/test_high_water.py`.
