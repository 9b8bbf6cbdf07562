# A kept Fortran allocatable is lost after a crash if it has grown or been swapped

**Open.** Arrays of numbers and logicals are followed, and a move of any other kept allocatable fails the calm run by name. Two moves of the latter stay unseen: of one that has no elements at the `keep`, and a swap, unless all its arrays are in a module or have `save`.

**Found by** independent testing of the language bindings, by a model.

**How it showed.** One crash gave 199 and 399 for 400, with status 0. A kept type with an allocatable component ended in SIGSEGV.

**Cause.** `polder_keep` kept the first address and size. Of a type, it restored the dead process's pointer.

**Fix.** `polder_keep` is generic. A procedure for each type and rank gets the allocatable's own descriptor, and saves its bounds with its cells. An elemental one takes all else, and so keeps sections and components too. It refuses a type for which gfortran has made a finalizer: nothing tells where its allocatable components lie.

What the elemental procedure takes is watched. The program's calls of `free`, `realloc` and `malloc` are redirected, in all threads, and a boundary refuses a variable whose block has ended. One that is at once allocated again, with its size and in its place, lives on. Descriptors in static memory are found by a search, which shows when they exchange their cells. At first any change of one counted, and independent testing found that this refused a module pointer which turns from grid to grid. Two such pointers that exchange their targets are still taken for a swap.

**Cost.** One call for each element of an array that is not allocatable, at `keep` and `release`. A type with only a final procedure is refused too. After its first `keep`, each `malloc` and `free` of a Fortran program looks into a table. A program that deallocates a kept variable before a later loop must now release it, where a rollback used to write into freed memory. Up to eight keeps of heap memory, and ever fewer after those, read all static memory once.

**Test.** `test_each_kind_of_kept_variable_comes_through_rollbacks`, `test_a_move_that_no_rollback_could_repeat_fails_a_calm_run` and `test_a_harmless_move_comes_through_rollbacks` in `tests/languages/test_fortran.py`. `test_an_unseen_move_is_kept_or_refused` is expected to fail.

**What failed.** An assumed-rank argument of `type(*)` or `class(*)` gets a copy of the descriptor, which does not say that it is of an allocatable. A fallback with `pointer, intent(in)` is ambiguous beside an allocatable. An allocatable argument must have the very type of the caller's, so the module can have none for a program's own type.

An elemental procedure is never called for an empty array. A swap frees nothing, and gfortran keeps the descriptors of a main program or a procedure on the stack or in registers, where no search is sound.
