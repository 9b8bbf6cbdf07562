# A forecast with one run and many steps was refused

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** `u10(time = 1, step, ...)` was refused, and so were longitudes from 350 over 0 to 10.

**Cause:** Only dates of one dimension were seen, and longitudes were not unwrapped.

**Fix:** Dimensions with one place are ignored, and longitudes are unwrapped.

**Test:** `tests/flood_files/test_weather_dialects.py`.
