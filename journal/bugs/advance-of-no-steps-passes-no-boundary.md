# `advance(0)` was a boundary only on some numbers of machines

**Found by** independent testing of the stencil library, by a model.

**How it showed.** A read after a put and `advance(0)` gave 0 on one machine and 7 on three.

**Cause.** An advance of no steps had no superstep, unless it first fitted the cuts of several machines.

**Fix.** An advance without supersteps passes one boundary, also in a closed stencil, where writes to arrays differed likewise. It gets no superstep, since saves of 0.4.0 hold each loop's count.

**Cost.** That boundary.

**Test.** `AnyShape.AnAdvanceOfNoStepsIsABoundary` in `tests/stencil/any_shape_test.cpp`.
