# An array that is declared `v(*)` counted as empty

**Found by** independent testing of the language bindings, by a model.

**How it showed.** Its sum was 0 for 20, with status 0.

**Cause.** Any negative extent was read as no elements, and -1 marks an unknown size.

**Fix.** It is refused, with the remedy.

**Cost.** gfortran gives `v(3:1)` the very same descriptor, so that is refused too. `v(3:2)` is empty, as before.

**Test.** `test_an_array_that_may_be_of_unknown_size_is_refused` in `tests/languages/test_fortran.py`.

**What failed.** Both the C descriptor and gfortran's own were compared for the two cases, word by word, and are equal. Assumed-shape arguments would let the compiler tell them apart, but a scalar of any type cannot then be passed on.
