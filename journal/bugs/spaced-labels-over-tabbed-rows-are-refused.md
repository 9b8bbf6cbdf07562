# Spaced labels over tabbed rows were refused

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** `time(s)    sea level(m)` left the unit in doubt.

**Cause:** Cut at each space, it had three labels for two columns, and so was a title.

**Fix:** Labels are also cut at wider gaps, or after their units, if that gives one for each column.

**Test:** `tests/flood_files/test_table_dialects.py`.
