# Grids were read at the time when their forecast began

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A surge came three hours early.

**Cause:** Any dates on the dimension were taken, whatever their standard name.

**Fix:** Valid times count first, and then a reference time plus its period. Reference times alone are refused until `time_unit` is stated.

**Test:** `tests/flood_files/test_weather_dialects.py`.
