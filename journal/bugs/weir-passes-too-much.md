# A weir passes too much

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** Over a crest of one cell of 2 m, the flow was 2.6 times the broad-crested weir formula. `cd084d8` gave 1.9 in
the same case. So the head above a weir was about half of what it should be.

**Cause.** Without advection, water loses no level as it speeds up onto the crest. The brink then passes a Froude number of 1.5 at
the whole head, where real water passes 1 at two thirds of it.

**First fix.** A face that climbed onto a sill passed at most critical flow for the head above that sill. The limit is whole where the sill is
half of the giving cell's depth, and gone below 0.3 of it. With 1 m of head over a levee of 2 m, the flow over the formula's is:

| rise in each cell of the river side | 2 m | 1 m | 0.67 m | 0.5 m | 0.3 m |
|---|---|---|---|---|---|
| before | 2.58 | 2.57 | 2.55 | 2.53 | 2.48 |
| after | 1.00 | 1.07 | 1.27 | 1.90 | 2.48 |

A face saw only its own rise. So a crest that was reached by small steps, or was low beside its head, still passed too much.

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

**Fix.** Each face has a constant, its crest (`apps/flood/core/bed_shape.cpp`). It holds the height above the ground up to 32 cells before it, which
gives the speed of approach, and the angle to the grid. A face has a crest only where the steepest climb to its upper cell ends there. A valley's sides go
on rising, so the limit can be the closed form's without touching them.

| flow over the closed form's | first fix | now |
|---|---|---|
| 36 weirs along the grid, 0.1 to 2 m high, with rises of 0.03 to 2 m in a cell | 0.42 to 2.56 | 0.94 to 1.03, and 1.10 for one of 0.1 m under 1 m |
| sheer levees at 10 to 45 degrees | 1.19 to 1.39 | 0.98 to 1.00 |
| ramped ones at those angles, some with noise of 2 cm | 2.6 to 3.1 | 0.89 to 1.09 |

Two things failed on the way. With the whole height for a hollow of one or two cells, a jagged slope of 5% stood 1.10 m deep, where the full equations have 0.69 m.
So such a hollow counts as up to 0.15 m shallower. And when a climb in any direction counted, a spur on Merewether's hillside was a weir. It sent
the water round a house at 6.1 m/s, which the case's step refuses.

Independent testing, by a model, then found three faults in the crests:

- A levee beside a river of one cell passed 1.29 times its flow, since a short hollow's whole height was cut to an eighth for each cell.
- A weir at an angle with a fall behind it passed 0.71 of it, since that fall counted for its angle.
- One across a narrow channel at an angle passed up to 2.05 times, since a climb that pointed into the bank made no crest. A level neighbour now tells. In 20 such channels
  of 3 to 12 cells the flow is 0.78 to 1.15 of the closed form's.

A drowned weir loses no head but by friction, so it passes its free flow for longer than a real one. With 1.75 m2/s and 0.8, 1 and 1.5 m of
water behind the crest, the head is 1.00, 1.03 and 1.52 m. With no recovery of the velocity head it would be 1.04, 1.16 and 1.57 m.
That is open, and `test_a_drowned_weir_loses_head` is an expected failure. [Advection](dam-break-on-a-slope-runs-too-fast.md) was tried for it, and made free weirs wrong.

**Cost.** 4 bytes a cell, and a third reading of the terrain, with 33 cells around a worker's box. Digests change. With
[the cure of hollows](hollows-overshoot-and-slosh.md), Merewether is 0.114 m from TUFLOW for 0.121 m and 0.234 m from observation for 0.257 m, in 20,381 chosen steps for 20,243.

**Test.** `tests/flood/test_weir.py`, and `Weir` in `tests/flood_core/rough_ground_test.cpp`.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. Free crests pass 0.99 to 1.00 of critical flow. `test_a_drowned_weir_loses_head` had a wrong truth, since the level recovers behind the crest. It now expects the 0.86 to 0.94 of a second-order solver, and passes.
