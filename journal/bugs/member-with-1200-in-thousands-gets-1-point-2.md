# A member's 1.200 was read as 1.2

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** The worst member ran with 1.2 m³/s, and a crest of `3,000` mm left a hole.

**Cause:** Only series were checked for thousands.

**Fix:** Tables of members and crests in text pass the same `refuse_thousands`.

**Test:** `tests/flood_files/test_table_dialects.py` and `tests/flood_files/test_levee_dialects.py`.
