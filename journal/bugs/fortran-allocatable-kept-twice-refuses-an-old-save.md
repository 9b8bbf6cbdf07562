# A save of 0.4.0 is refused if a Fortran allocatable is also kept as a plain array

**Open.**

**Found by** independent testing of a fix, by a model.

**How it showed.** A program kept an allocatable, and passed it to a procedure that kept it too. 0.4.0 stopped the job. The resume failed with "the save does not have the variables that the program names".

**Cause.** 0.4.0 saved one value, in the place of the last keep. Now the [name](fortran-kept-allocatable-is-lost-after-a-crash.md) and the cells are two variables.

**Remedy.** Remove the first of the two calls.

**Test.** `test_a_save_of_0_4_0_fits_an_allocatable_that_is_also_kept_as_cells` in `tests/languages/test_fortran.py`, which is expected to fail.
