# An update changed a series before its first row

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A discharge that was to rise at 50,000 s brought ten times the water before then.

**Cause:** The last kept row, however old, was joined to the first new one.

**Fix:** A row with the old value is put a second before the first new one, and recorded like any other.

**Cost:** None.

**Test:** `tests/flood_core/updates_test.cpp`.
