# Colliding puts and float adds depended on the shape

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Six ranks put their number into each cell: `5 5 5 5 5 5` in shape 6, and `5 5 5 2 2 2` in 2x3.

**Cause.** Writes landed level by level, so those from other pods came last, whatever their rank.

**Fix.** The owner remembers what the inner rounds of a boundary have written to an open job array. When an outer round comes,
it takes that back, lands the transfers, and then all writes by rank (`src/worker/rounds/early_writes.hpp`). That holds across
`arrive()` too, unless an inner loop has seen the writes. So only cells in which writes collide have changed. Pod arrays, and
arrays that an inner transfer writes to, exist only for programs that know their shape, and keep the old order.

To send all writes with the outermost round was weighed. It would log the traffic within pods, and an inner loop after
`arrive()` would no longer see its own pod's writes, as the manual promises.

**Cost.** In a job of several pods, a write within a pod that lands at an outer boundary is applied three times, and two
copies of it are kept until then. A first version kept each cell by itself, and made `pagerank.cpp` six times slower, together with an undo log of each cell. Now a million pages on 2x3 take 11.5 s for 9.7 s (one run each, on four cores of a busy host). Colliding writes of earlier releases gave other bits in shapes of several levels.

**Test.** `CollidingWrites.LandByRankInEveryShape` in `tests/worker/shapes_test.cpp`, and
`test_colliding_puts_land_alike_in_every_shape`. The interpreter of the random programs has the same rule. Three tests that
expected the other pod to come last now expect the highest rank.

**Left as it is.** A transfer of the job reads its source after the writes within pods, but before the others. The manual says so,
and released programs can rely on it, as when a pod puts a cell that a transfer then carries. So a transfer from a cell that the
same superstep puts still depends on the shape. So does the boundary at which a write after `arrive()` lands.
