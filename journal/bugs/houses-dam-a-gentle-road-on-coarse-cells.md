# Houses dam a smooth, gentle road

**Found by** independent testing of [the fix for fine cells](houses-dam-a-road-again-on-fine-cells.md), by a model. That fix had brought it to cells of over 2 m.

**How it shows.** With n = 0.012 and a slope of 0.0014, a flow of 0.120 m stands 0.142 m deep between two houses that it never touches.

**Cause.** A road has to fall by 0.0015, as slower water is not held back by a gap. But smooth ground is fast on less.

**Tried.** A least slope of at most 5.5 n squared cured it (`7ea49a3`). Independent testing of that, by a model, showed a breach at the foot of a dip of 7 cm
on such ground passing 2.5 times too much. That is worse, so it was undone.

**Test.** `test_a_breach_is_told_from_other_gaps` in `tests/flood/test_weir.py`, expected to fail.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. The tests are `Obstacles.DoNotHoldWaterOnASmoothAndGentleRoad` and the seeded case `houses`.
