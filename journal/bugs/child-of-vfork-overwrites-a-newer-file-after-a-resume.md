# A child of `vfork` and `execl` overwrote a newer file

**Found by** independent testing, by a model.

**How it showed.** "first guess" in place of "final", with status 0.

**Cause.** Only three calls of the `exec` family were wrapped.

**Fix.** All are, so the job fails by name, as the manual says.

**Cost.** None.

**Test.** `test_a_superstep_that_runs_again_starts_no_child[execl]` in `tests/faults/test_semantics.py`.
