# Files of wind stations were misread or refused

**Found by:** a lead from independent testing of the forecast's files, by a model.

**How it showed:** The line offered for `(10s deg)` had `unit = "deg"`. A mark of 99 knots passed in a storm. Buoys' files and a netCDF named `fort.222` were refused.

**Cause:** The offer dropped the factor. A mark had to stand five steps above its neighbours. A header needed a label of times, and grids were known by their file's ending.

**Fix:** The offer keeps the factor, and 1.5 steps convict a wind. Parts of a date make a header. A netCDF is also known by its first bytes.

**Test:** `tests/flood_files/test_table_dialects.py` and `tests/flood_files/test_weather_dialects.py`.
