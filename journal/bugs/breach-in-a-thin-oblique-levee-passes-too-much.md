# A breach in a thin levee off the grid passes too much (open)

**Found by** independent testing of [the fix for breaches](breach-passes-too-much.md), by a model.

**How it shows.** In a levee 2 cells thick, 5 to 33 degrees off the grid, breaches of 12 to 30 cells pass 2.35 to 2.9 times the weir formula's flow. `cd084d8` passes 3.4 to 3.9.
At an angle, narrow ones pass too little: 0.51 of it with 3 cells, 0.59 with 4 and 0.74 with 5.

**Cause.** None of the 16 lines through a cell meets both ends of so thin a levee.

**Not tried.** A thicker line would take any wall beside a cell for both banks. False gaps had [already dammed streets](side-street-dams-a-street-that-lies-off-the-grid.md),
and no time was left to test a wider search. The cure is advection, [which failed](dam-break-on-a-slope-runs-too-fast.md).

**Test.** `test_a_breach_in_a_thin_levee_off_the_grid_passes_critical_flow` in `tests/flood/test_weir.py`, an expected failure.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. The breach passes 0.91 of critical flow, for a true 0.84: `test_a_breach_in_a_thin_levee_off_the_grid_passes_the_flow_of_its_jet` in `tests/flood/test_weir.py`.
