# With `--accept-incomplete-save`, a forecast of 0.4.0 takes other gauges

**Found by:** independent testing of earlier fixes, by a model.

**How it shows:** It takes `--accept-changed-inputs` too. A gauge that is put before another gets that one's earlier rows, with status 0. With a gauge removed, the run fails at its end, because its balance does not close.

**Cause:** Under that flag only the outline is compared, and the saved readings go by the gauges' places in the scenario. The save has one digest of the scenario's text and all that its files say, so a mended statement cannot be told from any other edit.

**Options:** Refusing both flags together would strand a job whose levee needs its `unit`. The saved readings give each gauge's ground, but that tells nothing on flat land. The save's copy of the old scenario is the runtime's, which replaces it before the program runs.

**Fix:** The job's own tables name its gauges, lines and structures in their order. Where the digest cannot vouch for the scenario, those names must match. A gauge that keeps its name and is moved is not noticed: its rows are of the old place up to the save, as the user has accepted. Where the tables are gone there is only a notice. A refusal would end a sound job whenever rank 0 moved to a machine with a disk of its own.

**Test:** `tests/flood/test_old_readings.py`.
