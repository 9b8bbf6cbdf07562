# A repeat gave one forcing the series of another

**Found by:** independent testing of the forecast, by a model.

**How it showed:** With one river shut off, the sea stood at the other river's discharge.

**Cause:** Recorded series were matched by their numbers.

**Fix:** The record has each one's key and statements, and is matched by those and the file's name. An older record needs the same names in
the same places. A look also gets all updates up to its time, where it got only the newest.

**Test:** `tests/flood_files/test_variants.py`.
