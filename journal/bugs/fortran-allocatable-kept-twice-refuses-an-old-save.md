# A save of 0.4.0 is refused if a Fortran allocatable is also kept as a plain array

**Found by** independent testing of a fix, by a model.

**How it showed.** A program kept an allocatable, and passed it to a procedure that kept it too. 0.4.0 stopped the job. The resume failed with "the save does not have the variables that the program names".

**Cause.** 0.4.0 saved one value, in the place of the last keep. Now the [name](fortran-kept-allocatable-is-lost-after-a-crash.md) and the cells are two variables.

**Fix.** A record that does not fit is tried once more with only the last keep of the same cells. Nothing is written before it fits. Plain cells are now written before names: after an odd number of swaps, they had overwritten the allocatable that began with them.

**Cost.** None.

**Test.** `test_a_save_of_0_4_0_fits_an_allocatable_that_is_also_kept_as_cells` in `tests/languages/test_fortran.py`, and the case "also as cells" there.
