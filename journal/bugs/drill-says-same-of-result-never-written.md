# A drill said "the same" of a result that no run wrote

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the operator's tools

**Cause.** A slip in `--result` gave status 0.

**Fix.** A missing path was passed over.

**Cost.** Both commands refuse it after the first run.

**Test.** None.

`test_a_result_that_was_never_written_is_refused` in `tests/faults/test_drill_and_check.py`.
