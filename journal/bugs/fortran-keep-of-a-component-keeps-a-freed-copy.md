# `polder_keep` of a component kept a freed copy

**Found by** independent testing of a fix, by a model. That fix had caused it.

**How it showed.** It was no longer refused, and one crash gave a wrong result.

**Cause.** gfortran packs a component into a temporary for [the plain procedure in front](fortran-reduce-of-a-component-shifts-the-programs-array.md).

**Fix.** `polder_keep` and `polder_release` have none. They have since learnt to [keep a component](fortran-kept-allocatable-is-lost-after-a-crash.md).

**Cost.** None.

**Test.** `test_each_kind_of_kept_variable_comes_through_rollbacks` in `tests/languages/test_fortran.py`.
