# NetCDF results lost the Swiss coordinate system

**Found by:** independent testing of the forecast, by a model.

**How it showed:** They had no grid mapping.

**Cause:** GDAL writes none for a projection that CF does not name.

**Fix:** We then write one with `crs_wkt`.

**Test:** `tests/flood_files/test_high_water.py`.
