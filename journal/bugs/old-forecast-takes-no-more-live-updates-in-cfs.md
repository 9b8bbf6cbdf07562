# An upgraded forecast took no update of a live series in cfs

**Found by:** independent testing of upgrades, by a model.

**How it showed:** With `unit = "cfs"` the scenario counted as changed. Without it every update was refused, and the flood was missed.

**Cause:** A statement about a live series passed only if it was the default, although 0.3.0 went by the label.

**Fix:** A job of 0.3.0 or earlier takes any unit or zone for a live series. The run compares the rows with those that it has, and announces any change.

**Cost:** A wrong unit there is an update, and no refusal. The live file cannot decide, since every replay must come to the same verdict.

**Test:** `tests/flood/test_old_readings.py`.
