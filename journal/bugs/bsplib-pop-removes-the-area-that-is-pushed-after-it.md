# `bsp_pop_reg` removes the area that is pushed after it, and keeps the old one

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A put into the regrown area was refused.

**Cause.** All pushes were applied first, and a pop then took the newest area.

**Fix.** A pop takes the newest that was pushed before it.

**Test.** `test_a_pop_leaves_the_area_that_is_pushed_after_it` in `tests/mpi/test_mpi_corners.py`.
