# A clipped catchment was dammed, though it had an outflow

**Found by** independent testing of the forecast, by a model.

**How it showed.** The river ended at NODATA, and only a hilltop touched the open edge. None of 20 m3/s left, and the river's end stood 3.09 m deep for 0.50 m, with status 0.

**Cause.** An outflow could open only the grid's own edge, and was refused only if all of that was NODATA.

**Fix.** An outflow may be a box or a mask beside NODATA. An edge that the river cannot reach is [refused](../flood-outflows.md#a-river-that-cannot-reach-its-outflow), with the place and a box for it.

**Cost.** A reservoir whose dam is NODATA must say `spillway = true`.

**Test.** `test_an_edge_that_the_river_cannot_reach_is_refused` and those after it in `tests/flood_physics/test_outflows.py`.
