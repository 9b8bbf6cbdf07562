# An ensemble mixed two versions of an input

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Two members got 30,000 and 300,000 m³ from one file.

**Cause:** Each job holds its own first version, and the ensemble asked each only once.

**Fix:** It goes through the members until none has to run. If a third round still finds one, it fails.

**Cost:** One more `polder run` for each member, which finds it finished.

**Test:** `tests/flood_files/test_variants.py`.
