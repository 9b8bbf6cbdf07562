# A setting changed only the first section of a name

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 3,600 m³ came in for 6,000.

**Cause:** The search ended at the first match.

**Fix:** It sets them all.

**Test:** `tests/flood_files/test_variants.py`.
