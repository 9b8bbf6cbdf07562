# The rehearsal read beyond the nodes of a breach

**Found by:** independent testing of [the fix for breaches in the terrain](breach-in-the-terrain-is-as-wide-as-whole-cells.md), by a model. That fix had caused it.

**How it showed:** Valgrind saw `--check` read outside its memory, for a breach near the grid's north-west corner that waits for a level. No crash was seen.
Rank 0 of a forecast makes the same rehearsal.

**Cause:** The coarse breach kept its flanks, which are faces of the fine grid.

**Fix:** It drops them.

**Test:** `tests/flood_core/deadline_test.cpp`.
