# An array that is declared `v(*)` counted as empty

**Found by** independent testing of the language bindings, by a model.

**How it showed.** Its sum was 0 for 20, with status 0.

**Cause.** Any negative extent was read as no elements, and -1 marks an unknown size.

**Fix.** The compiler refuses it. A refusal as the program runs [also met empty arrays](fortran-empty-array-is-refused-as-of-unknown-size.md).

**Test.** `test_an_array_of_unknown_size_does_not_compile` in `tests/languages/test_fortran.py`.

**What failed.** Both the C descriptor and gfortran's own were compared for the two cases, word by word, and are equal.
