# With `--accept-incomplete-save`, a forecast of 0.4.0 takes other gauges

**Open.**

**Found by:** independent testing of earlier fixes, by a model.

**How it shows:** It takes `--accept-changed-inputs` too. A gauge that is put before another gets that one's earlier rows, with status 0. With a gauge removed, the run fails at its end, because its balance does not close.

**Cause:** Under that flag only the outline is compared, and the saved readings go by the gauges' places in the scenario. The save has one digest of the scenario's text and all that its files say, so a mended statement cannot be told from any other edit.

**Test:** `tests/flood/test_old_readings.py`, where it is expected to fail.
