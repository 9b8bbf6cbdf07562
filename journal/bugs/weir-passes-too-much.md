# A weir passes too much (open for low crests and gentle ramps)

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** Over a crest of one cell of 2 m, the flow was 2.6 times the broad-crested weir formula. `cd084d8` gave 1.9 in
the same case. So the head above a weir was about half of what it should be.

**Cause.** Without advection, water loses no level as it speeds up onto the crest. The brink then passes a Froude number of 1.5 at
the whole head, where real water passes 1 at two thirds of it.

**Fix.** A face that climbs onto a sill passes at most critical flow for the head above that sill. The limit is whole where the sill is
half of the giving cell's depth, and gone below 0.3 of it. With 1 m of head over a levee of 2 m, the flow over the formula's is:

| rise in each cell of the river side | 2 m | 1 m | 0.67 m | 0.5 m | 0.3 m |
|---|---|---|---|---|---|
| before | 2.58 | 2.57 | 2.55 | 2.53 | 2.48 |
| now | 1.00 | 1.07 | 1.27 | 1.90 | 2.48 |

**Still open.** A face sees only its own rise. So a crest that is reached by small steps, or is low beside its head, still passes too much.
A cure probably needs a constant for each face that holds the height of the whole crest.

**What we tried.** The limit is q^2 = 8/27 g head^3 / D, where r is the head over the depth. The weirs have a given flow, and their heads
are shares of the closed form's. The valleys are three V-shaped ones of 2 to 10%, at an angle to the grid.

| D | head at a weir of 2 m | at one of 0.5 m, with 2 m2/s | greatest final depth in the valleys |
|---|---|---|---|
| no limit | 0.55 | 0.57 | as it was |
| 1 - r^3, close to the true speed of approach | 1.00 | 0.97 | 14 to 40% more |
| 1 - 8.5 r^6, which we took | 1.01 | 0.84 | 1 to 2.4% more |
| 1 - 30 r^6 | 1.00 | 0.60 | within 0.3% |
| 1 - 8.5 r^6, with the old flow's velocity head added | 0.99 | 0.57 | as it was |
| 1 - 2 r^6, with 16 times the crossing flow's velocity head added | 1.02 | 1.01 | as it was |

The first limit takes a valley's stair steps for weirs. We left out the crossing flow, since a river that runs along a levee would lift the limit there.
That case was not run.

**Cost.** Two more divisions at a face, which were not timed. Digests change. On two steep slopes that are jagged from cell to cell, the mean depth is 2 to 3%
greater and the deepest hollow's 6 to 10%, while the greatest peak is the same. We have no true answer for those. Merewether stays 0.121 m from TUFLOW,
is 0.257 m from observation for 0.254 m, and takes 20,243 chosen steps for 20,237.

**Test.** `test_a_crest_passes_critical_flow` in `tests/flood/test_weir.py`. `test_a_crest_after_a_ramp_passes_critical_flow` is the expected failure.
