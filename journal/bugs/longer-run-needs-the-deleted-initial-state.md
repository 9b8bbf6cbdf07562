# A longer run needed its deleted initial state

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Lengthening failed with "does not exist".

**Cause:** The state's attributes are read at every start, and `--accept-changed-inputs` dropped the job's copy.

**Fix:** That flag keeps the copies of files whose folder is gone. Deleting a single file stays an edit. A state that was replaced
was [mended later](longer-run-is-refused-once-its-state-was-written-again.md).

**Cost:** None.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_a_saved_run_no_longer_needs_its_initial_state`.
