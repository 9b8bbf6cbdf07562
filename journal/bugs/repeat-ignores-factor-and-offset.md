# A repeat ignored a new factor, offset or duration

**Found by:** independent testing of the forecast, by a model.

**How it showed:** It gave the first run's results.

**Cause:** The record held adjusted rows, and replaced the reader that adjusts.

**Fix:** The record has the factor and the offset, which are undone before the new ones apply. Values that they had wiped out are refused.
The scenario's duration counts.

**Test:** `tests/flood_files/test_variants.py`.

A record of 0.4.0 does not tell its factors, so its rows are still taken as they are.
