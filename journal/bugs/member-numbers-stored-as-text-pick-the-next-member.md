# Members numbered in text were off by one

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** Member 2's 20 mm of rain fell for member 1's 10 mm.

**Cause:** Members counted from 0 unless GDAL offered a numeric variable for the dimension.

**Fix:** All variables along the dimension are asked, and numbers are read from labels. `member` may be a whole label. Variables that disagree are refused.

**Test:** `tests/flood_files/test_weather_dialects.py`.
