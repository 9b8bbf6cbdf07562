# Unwritten grids of a packed wind became a hurricane

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A breeze of 5 m/s became -32.8 m/s.

**Cause:** Only declared marks counted as missing.

**Fix:** In a netCDF with no `_FillValue`, the type's default one is missing. Bytes and `_Unsigned` integers are left out, since it lies amid their values.

**Test:** `tests/flood_files/test_weather_dialects.py`.
