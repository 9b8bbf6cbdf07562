# Passing a component shifted the program's own array

**Found by** independent testing of the language bindings, by a model.

**How it showed.** With no fault, `polder_reduce` of `particles%mass` left `x` at 1 for 1000, and the next sum was 198000 for 200.

**Cause.** For a `bind(c)` procedure, gfortran 12 adds the component's offset to the allocatable's own data pointer.

**Fix.** Each procedure that takes an array is a plain module procedure, which calls the `bind(c)` one. The constants are `integer(c_int)`, so that `-fdefault-integer-8` leaves them alone.

**Cost.** One more call.

**Test.** `test_an_argument_is_summed_and_left_alone` in `tests/languages/test_fortran.py`.
