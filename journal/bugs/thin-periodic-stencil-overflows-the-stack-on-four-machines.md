# A thin periodic stencil overflowed the stack

**Found by** independent testing of the stencil library, by a model.

**How it showed.** Periodic grids of 64x1x1 and 4x4x4 died of SIGSEGV on four machines.

**Cause.** A leg wrapped around the grid dozens of times, and `Zone::visit_around` nested one call for each image.

**Fix.** It loops over the images that miss its box. And a leg is split until it needs at most 1,000 images, also under `exchange_every`. The supersteps stay, so saves open.

**Cost.** More exchanges, on such grids.

**Test.** `AnyShape.AThinGridMayWrapManyTimesInALeg` in `tests/stencil/any_shape_test.cpp`.
