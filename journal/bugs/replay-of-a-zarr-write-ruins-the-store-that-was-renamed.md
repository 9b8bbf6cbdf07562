# A replay ruined a Zarr store that the job had renamed

**Found by:** independent testing of earlier fixes, by a model.

**How it showed:** After one crash or drain, the renamed store had half of its chunks or was deleted, or the job failed.

**Cause:** `.progress` left with the store, so the replay wrote a new one. The agent has no notes of drafts, so it let the replay remove the whole store and rename the half.

**Fix:** Each writer tries to open one name in the array's folder, which gives the agent a note. If a replay gets a shadow for it, the store was carried off, and the write is past.

**Cost:** A note for each worker in three of a write's four supersteps. A job that writes only Zarr now has a folder of notes too.

**Test:** `tests/languages/test_moved_stores.py`.

The first version still made the empty folders again.

It also failed the replay of a single pod with frames from before its save, since the agent's rule counted only what other pods have filled.
