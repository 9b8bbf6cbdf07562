# `polder_release` did not end a repeated keep

**Found by** independent testing of a fix, by a model. That fix had caused it.

**How it showed.** A buffer was kept twice, released once and freed. The next loop read it, with SIGSEGV.

**Cause.** [Keeps were counted](guard-on-a-kept-variable-ends-its-keep.md), and a release undid only one.

**Fix.** Only a guard undoes one. `polder_release` ends all.

**Cost.** None.

**Test.** Its script in `tests/open_bugs`, which must pass.
