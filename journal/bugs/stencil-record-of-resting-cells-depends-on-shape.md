# The records of resting cells depended on the shape

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A lake's peaks summed to 24015, 27463 and 35603, for 185583.

**Cause.** A block that rested from the start was never given to the kernel.

**Fix.** Whatever is newly found at rest, and every resting cell in the gaps, takes the first step of that leg. It does so on
a copy (`src/stencil/sketch.hpp`), or dry ground would take memory in both buffers and all records. To do so only after `own`
would miss a record of old values, a new kernel, and cells that change hands.

**Cost.** With `rests` and records or `settle`: one step and a copy of all resting cells in each `advance`, and of those near
cuts and fronts in each leg. The flood model pays it.

**Test.** `Record.OfCellsThatRestIsAsWithoutTheRule` in `tests/stencil/promises_test.cpp`.
