# A Zarr store was refused where the same data as netCDF was read

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Grids of pressure along `reftime`, with `standard_name = "time"`, were taken for the times at which their forecasts began.

**Cause:** GDAL's Zarr driver uses up a coordinate's `standard_name`, `axis` and `positive`, and its netCDF driver does not. They also differ in which dimensions they call horizontal, and in which variable they take for a dimension's coordinate.
So a wind aloft could pass for one at 10 m, too.

**Fix:** Those attributes are read from the store itself. `LabelledArray` finds axes and their coordinates by one rule, and asks neither driver.

**Test:** `tests/flood_files/test_formats_agree.py`.
