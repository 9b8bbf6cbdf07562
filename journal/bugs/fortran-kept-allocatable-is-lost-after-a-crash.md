# A kept Fortran allocatable is lost after a crash if it has grown or been swapped

**Found by** independent testing of the language bindings, by a model.

**How it showed.** One crash gave 199 and 399 for 400, with status 0. A kept type with an allocatable component ended in SIGSEGV.

**Cause.** `polder_keep` kept the first address and size. Of a type, it restored the dead process's pointer.

**Fix.** `polder_keep` is generic. A procedure for each type and rank gets the allocatable's own descriptor, and saves its bounds with its cells. A program adds its own types by a short interface, without which the call does not compile.
`polder_keep_fixed` takes any type, but nothing on the heap. Both refuse a type for which gfortran has made a finalizer: nothing tells where its allocatable components lie. See [refusing in calm runs](../refusing-in-calm-runs.md#fortrans-allocatables).

Numbers that are kept where they lie are watched. The program's calls of `free`, `realloc` and `malloc` are redirected, in all threads, and a boundary refuses a variable whose block has ended. One that is at once allocated again, with its size and in its place, lives on.

**Cost.** Each keep of a derived type or a text needs a change of the program. One call for each element of an array that is not allocatable, at `keep` and `release`. After its first `keep`, each `malloc` and `free` of a Fortran program looks into a table.

**Test.** `test_a_harmless_move_comes_through_rollbacks`, `test_an_allocatable_that_would_lose_its_name_does_not_compile` and `test_what_cannot_be_kept_is_refused_at_once` in `tests/languages/test_fortran.py`.

**What failed.** An assumed-rank argument of `type(*)` or `class(*)` gets a copy of the descriptor, which does not say that it is of an allocatable. A fallback with `pointer, intent(in)` is ambiguous beside an allocatable. An allocatable argument must have the very type of the caller's, so the module can have none for a program's own type.

An elemental procedure is never called for an empty array. A swap frees nothing, and gfortran keeps the descriptors of a main program or a procedure on the stack or in registers, where no search is sound. A search of static memory found the swaps of a module's arrays, but took two pointers that exchange their targets for one too. It is gone.
