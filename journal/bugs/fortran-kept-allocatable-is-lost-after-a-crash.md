# A kept Fortran allocatable is lost after a crash if it has grown or been swapped

**Open.** Arrays of numbers and logicals are mended, but not an allocatable of a derived type, a text, a scalar, or one of over three dimensions.

**Found by** independent testing of the language bindings, by a model.

**How it showed.** One crash gave 199 and 399 for 400, with status 0. A kept type with an allocatable component ended in SIGSEGV.

**Cause.** `polder_keep` kept the first address and size. Of a type, it restored the dead process's pointer.

**Fix.** `polder_keep` is generic. A procedure for each type and rank gets the allocatable's own descriptor, and saves its bounds with its cells. An elemental one takes all else, and so keeps sections and components too. It refuses a type for which gfortran has made a finalizer: nothing tells where its allocatable components lie.

**Cost.** One call for each element of an array that is not allocatable, at `keep` and `release`. A type with only a final procedure is refused too.

**Test.** `test_each_kind_of_kept_variable_comes_through_rollbacks` and the two after it in `tests/languages/test_fortran.py`. The last is expected to fail.

**What failed.** An assumed-rank argument of `type(*)` or `class(*)` gets a copy of the descriptor, which does not say that it is of an allocatable. A fallback with `pointer, intent(in)` is ambiguous beside an allocatable. An allocatable argument must have the very type of the caller's, so the module can have none for a program's own type.
