# A mask of 1 and 2 held all ground at tide level

**Found by** independent testing of the forecast, by a model.

**How it showed.** With 1 for active cells and 2 for the boundary, the river in the town was 0.00 m deep for 0.36 m, with status 0.

**Cause.** Every cell above 0 counted.

**Fix.** A mask with several values above 0 is refused, and `value` names a class. So is a level's mask that covers all the ground.
At first that had no exception, and refused two older checks that hold a whole pond at one level. Such a run is right, so ground that is all under a constant level, with no inflow, rain or outflow, still runs.

**Cost.** Each worker reads its part of a mask twice more when a forecast begins.

**Test.** `test_a_mask_of_classes_or_of_all_ground_is_refused` in `tests/flood_physics/test_forcing.py`.
