# A rating took units that a series would doubt

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A river stood 0.24 m and 2 m too high.

**Cause:** The doubt about gallons was in the series' reader alone, and any datum was passed over.

**Fix:** Both readers ask `doubt_about`, which also doubts a gauge's own datum. A rating may say `US mgd`.

**Test:** `tests/flood_files/test_table_dialects.py`.
