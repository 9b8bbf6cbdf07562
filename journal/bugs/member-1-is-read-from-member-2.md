# Member 1 was read from member 2

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** With the labels `01` to `03`, or a `realization` beside weights, the stormy member was calm.

**Cause:** Members counted from 0 unless GDAL offered a numeric variable for the dimension.

**Fix:** All variables along the dimension are asked, and numbers are read from labels. `member` may be a whole label. Variables that disagree are refused.

**Test:** `tests/flood_files/test_weather_dialects.py`.
