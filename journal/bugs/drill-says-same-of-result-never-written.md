# A drill said "the same" of a result that no run wrote

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A slip in `--result` gave status 0.

**Cause.** A missing path was passed over.

**Fix.** Both commands refuse it after the first run.

**Cost.** None.

**Test.** `test_a_result_that_was_never_written_is_refused` in `tests/faults/test_drill_and_check.py`.
