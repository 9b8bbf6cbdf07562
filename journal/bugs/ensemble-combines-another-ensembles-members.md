# An ensemble combined another's members

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Monday's command gave Tuesday's probabilities.

**Cause:** Any `map.png` passed for a finished job's results.

**Fix:** A note for each member names its job and has a digest of its results. A finished member whose results are not those runs again.

**Cost:** Members that 0.4.0 finished have no note, and run again.

**Test:** `tests/flood_files/test_variants.py`.
