# Colliding puts and float adds depend on the shape (no bug)

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Six ranks put their number into each cell: `5 5 5 5 5 5` in shape 6, and `5 5 5 2 2 2` in 2x3.

**Cause.** Writes land level by level, so those from other pods come last, whatever their rank. The released manual promises both
that order and one result in every shape, and no rule keeps both.

**Fix.** One was built, and taken out again. The owner remembered what the inner rounds of a boundary had written, took it back
when an outer round came, and landed all writes by rank. That gave one result in both shapes, and passed 2,000 simulated
schedules. But programs that rely on the documented order then got other results in silence: the checker that was written from the
manual failed, and so did a test of Python's writes. A transfer whose source the same superstep puts still depended on the shape,
and `example-pagerank 1000000 40` took 11.5 s for 9.7 s, in one run each. So the order stays, and the manual states the exception.
Integer adds, `min`, `max` and the collectives do not depend on it.

A second attempt was narrower: writes landed by rank only until the owner had opened a loop of an inner level, since the manual
promises one result only to programs without one. Shapes 6, 2x3 and 3x2 then gave the same puts and the same bits of float sums.
But three tests of `cd084d8` failed (`Boxes.SpanTilesAndPieces` and both `Parcels.ListsOfCells*`): they have only job loops, and
expect the other pod to come last. So it was not kept.

No rule can do better. The program above has only job loops, and the documented order fixes its result in each shape:
`5 5 5 5 5 5`, `5 5 5 2 2 2` and `5 5 5 5 3 3`. One order for all must change two of them in silence, also in the middle of a
job that an earlier release has saved. To refuse collisions would fail the same programs.

**Cost.** None.

**Test.** `test_colliding_puts_land_by_level_and_then_by_rank` in `tests/faults/test_semantics.py` checks the documented order. It replaces an expected
failure that demanded one result in all shapes: a job keeps its shape, so the order changes no job's result.
