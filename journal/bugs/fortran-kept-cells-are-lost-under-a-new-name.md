# Kept Fortran cells are lost once they move to a name that is not kept

**Open.** Such programs worked in 0.4.0.

**Found by** independent testing of a fix, by a model.

**How it showed.** After `polder_keep(made)` and `move_alloc(made, basin%level)`, a rollback loses the levels with no error. `polder check` finds that. A function that keeps a component of its own result fails the job at the next loop.

**Cause.** 0.4.0 kept the cells where they lay. Since [growing and swapped arrays were mended](fortran-kept-allocatable-is-lost-after-a-crash.md), `polder_keep` follows the name.

**Remedy.** Call `polder_keep` on the name that the loops use.

**Test.** `test_cells_that_move_to_a_name_that_is_not_kept_are_kept_or_refused` in `tests/languages/test_fortran.py`, which is expected to fail.

**Rejected.** To keep the first cells too would use freed memory, as `move_alloc` and `deallocate` leave the same descriptor. To undo the earlier fix would lose every array that grows.
