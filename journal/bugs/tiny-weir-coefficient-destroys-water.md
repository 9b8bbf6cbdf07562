# A tiny coefficient of a weir destroyed water

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A closed lake lost half of its water, with status 0.

**Cause:** The drag overflowed, and infinity times 0 is NaN.

**Fix:** A face whose conductance underflows passes nothing. Any run whose balance is off by a thousandth now fails.

**Test:** `tests/flood_physics/test_drawn_structures.py`, and `Records.FailARunWhoseBalanceDoesNotClose`.
