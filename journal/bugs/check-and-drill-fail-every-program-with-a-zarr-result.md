# `polder check` and `polder drill` fail a right program whose result is a Zarr store

**Found by** independent testing of the language bindings, by a model.

**How it showed.** Both said that `heat/.progress` "has other bytes".

**Cause.** That mark names the job and its run, and was compared like any file.

**Fix.** Marks of progress beside a `.zarray` are left out.

**Cost.** None.

**Test.** `test_check_passes_a_zarr_result` in `tests/faults/test_drill_and_check.py`.
