# A steady direction was taken for an offset from UTC

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A wind from 270° was refused, and one from 270.01° ran.

**Cause:** Only three kinds of unit showed that a column holds readings.

**Fix:** All kinds do, and nothing is doubted where each date has its offset.

**Test:** `tests/flood_files/test_table_dialects.py`.
