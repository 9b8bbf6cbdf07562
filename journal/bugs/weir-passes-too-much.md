# A weir passes too much (open)

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** Over a crest of one cell of 2 m, the flow is 2.6 times the broad-crested weir formula. `cd084d8` gave 1.9 in
the same case. So the head above a weir is about half of what it should be.

**Cause.** Without advection, water loses no level as it speeds up onto the crest. The brink then passes a Froude number of 1.5 at
the whole head, where real water passes 1 at two thirds of it.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_a_crest_passes_critical_flow` in `tests/flood/test_weir.py` is the expected failure.
