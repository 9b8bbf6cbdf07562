# Integers were read with the wrong sign

**Found by** independent testing of the forecast, by a model.

**How it showed.** Ground at -3 m in a GeoTIFF of signed bytes lay at 253 m. A Zarr array with `_Unsigned` wrapped the other way.

**Cause.** GDAL 3.6 leaves both to its caller.

**Fix.** Values, missing values and ranges get the sign that the file states. A mosaic that has lost its tiles' sign is refused.

**Cost.** None.

**Test.** `test_integers_have_the_sign_and_the_packing_that_is_meant` in `tests/flood_files/test_raster_meaning.py`.
