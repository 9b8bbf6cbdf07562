# A grid without its projection was put on the terrain's map

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** After a selection of variables in xarray, the storm lay over 600 km off.

**Cause:** Where no system was found, the terrain's was assumed, whatever else the file said.

**Fix:** A longitude and a latitude for each pixel now place the grid, by Newton's method. Without them, any sign of a system that is not understood is refused until `crs` is stated. CF's usual projections are now read from Zarr too.

**Cost:** Such a file's longitudes and latitudes are read whole when it is opened.

**Test:** `tests/flood_files/test_weather_dialects.py`.

The drawn dialects showed that GDAL may give a dimension any variable of `coordinates` as its own, even a scalar height. `coordinate_of` checks its guess.
