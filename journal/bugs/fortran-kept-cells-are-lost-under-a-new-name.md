# Kept Fortran cells are lost once they move to a name that is not kept

**Found by** independent testing of a fix, by a model.

**How it showed.** After `polder_keep(made)` and `move_alloc(made, basin%level)`, a rollback lost the levels with no error. Such programs worked in 0.4.0.

**Cause.** 0.4.0 kept the cells where they lay. Since [growing and swapped arrays were mended](fortran-kept-allocatable-is-lost-after-a-crash.md), `polder_keep` follows the name.

**Fix.** A watch on `free` tells `move_alloc` from `deallocate`. If a loop opens beside the keep while the name is empty and its cells live, those stay kept where they lie. A loop that frees them fails the job by name. A move inside a loop hands the values to an ordinary variable that is not kept, as a swap with scratch must.

**Cost.** That of the watch. A function that keeps a component of its own result still fails the job at the next loop.

**Test.** `test_cells_that_move_to_a_name_that_is_not_kept_are_kept`, and the cases with strays after it, in `tests/languages/test_fortran.py`.
