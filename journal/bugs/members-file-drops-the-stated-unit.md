# A member's file dropped the stated unit

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A river was 35 times too large.

**Cause:** A text replaced the whole table of statements, and settings applied from left to right.

**Fix:** A file's name changes only `file`. Keys with fewer parts apply first.

**Test:** `tests/flood_files/test_variants.py`.
