# An old save of a loop that was left early gave a wrong result

**Found by:** independent testing of upgrades, by a model.

**How it showed:** A solver of a 0.2.0 job returned False on the way back in, and the job printed 777223 for 1000.

**Cause:** The save was refused only if it had too few supersteps. Those of inner loops made up for the missing ones.

**Fix:** It is refused unless the counts are exact, and no loop of that level is seen to be nested. Loops of one superstep, and those of Zarr, cannot have been cut short.

**Cost:** A save of 0.1.0 or 0.2.0 with a finished loop beside nested ones needs `--accept-incomplete-save`, even if no loop was left.

**Test:** `tests/saves/test_old_exits.py`.

A `return` in a last superstep leaves no trace in such a save, nor one that hidden inner loops make up for exactly. So a finished loop must also [have no `return`](../refusing-in-calm-runs.md#old-saves).
