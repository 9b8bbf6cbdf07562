# The hour of the day was read as hours from the start

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A run from 12:00 took the level of 00:00, also from a file of another year.

**Cause:** `HR` became the times, and the other numbers were passed over.

**Fix:** Columns that are labelled as parts of a date are joined into one. Hours beside a part of a date that is not whole are refused.

**Cost:** Such a file now needs `start` and a time zone, as other dates do.

**Test:** `tests/flood_files/test_table_dialects.py`.

At first `time,mm h-1` was refused, as if `mm` were a month. Such short labels count only within a whole date.
