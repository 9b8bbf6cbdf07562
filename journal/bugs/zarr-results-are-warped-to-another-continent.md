# GDAL warped the Zarr stores to another continent, and xarray could not write them as netCDF

**Found by** independent testing of the forecast, by a model.

**How it showed.** `gdalwarp` of GDAL 3.6.2 put a result of 15.000 E 54.151 N at 59.291 E 3.233 N. `to_netcdf` raised a TypeError.

**Cause.** Both came from GDAL's own attribute `_CRS`. That version then swaps easting and northing, and netCDF has no attribute that is a dictionary.

**Fix.** The stores have a CF grid mapping in its place. GDAL 3.6.2 does not read that in Zarr, so it gets the system from `pam.aux.xml`, with the order of the axes stated.
No one order serves: it is 2,1 for a raster in UTM, 3,2 for frames, and the reverse for a system that lists its northing first. GDAL looks for that file in the folder that was opened,
so each array has a copy. GDAL 3.13.3 placed both kinds of system rightly too.

**Cost.** A few small files in each store. A program that read `_CRS` must read `crs`, or `crs_wkt` of `spatial_ref`.

**Test.** `tests/flood_files/test_other_tools.py`.
