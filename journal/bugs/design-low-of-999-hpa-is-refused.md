# A made-up low of 999 hPa was refused as a mark

**Found by:** independent testing of earlier fixes, by a model.

**How it showed:** 1013, 1013, 999, 1013, 1013 "looks like a mark for missing data".

**Cause:** Any customary mark far from steady neighbours was refused.

**Fix:** A pressure of exactly 999 is a mark only among readings: 20 rows or more, or values that waver by under 2 hPa.

**Cost:** None.

**Test:** `tests/flood_files/test_table_dialects.py`.
