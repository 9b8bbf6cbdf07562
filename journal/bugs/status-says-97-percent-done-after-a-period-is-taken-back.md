# The status said 97% after a period was taken back

**Found by:** independent testing of the forecast, by a model.

**How it showed:** It stood there while most of the work remained.

**Cause:** The model showed times that had yet to pass their review, and the agent keeps the furthest.

**Fix:** It shows only times that stand.

**Cost:** With a chosen step, the progress moves once a period.

**Test:** `tests/flood_files/test_high_water.py`.

A test took a new duration from the status, which then lagged too far. It now asks a copy of the job.
