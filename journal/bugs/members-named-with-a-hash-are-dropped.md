# Members named #1 and #2 were dropped

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** Probabilities were made from one member of three.

**Cause:** Any row that began with # was a note.

**Fix:** A whole row that begins with # and no space, or with # and a bare number, is refused. It may be the member #2, or the member 2 that is to be left out.

**Test:** `tests/flood_files/test_table_dialects.py`.
