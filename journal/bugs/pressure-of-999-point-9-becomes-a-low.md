# A mark of 999.9 hPa became a low

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** The sea rose by 25 cm between readings of 1025 hPa.

**Cause:** Pressures were not checked for marks.

**Fix:** A mark that stands far from its neighbours is refused.

**Cost:** A made-up series that dips to exactly 999 in one row needs another last digit.

**Test:** `tests/flood_files/test_table_dialects.py`.
