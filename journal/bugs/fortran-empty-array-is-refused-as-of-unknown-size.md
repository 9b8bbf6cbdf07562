# An empty Fortran array fails the job as of unknown size

**Found by** independent testing of a fix, by a model.

**How it showed.** `allocate (flux(lo + 1:hi - 1))` failed the job on a rank whose tile has one cell.

**Cause.** [An earlier fix](fortran-assumed-size-array-counts-as-empty.md) refused the extent -1, which gfortran gives to both. It also missed `v(0:*)`, which has the extent 0, and so still summed to nothing.

**Fix.** The six procedures that take many values have one of assumed shape for each rank. So the compiler refuses every array of assumed size, and any negative extent is empty.

**Cost.** 250 lines of the module. An argument of assumed rank can no longer be passed on as `values`.

**Test.** `test_an_argument_is_summed_and_left_alone` and `test_an_array_of_unknown_size_does_not_compile` in `tests/languages/test_fortran.py`. The script of the earlier bug must now take the compiler's error as its refusal.

**What failed.** `class(*)` of assumed rank keeps an allocatable's bounds, but gfortran 12 hands it a wrong descriptor of a component.
