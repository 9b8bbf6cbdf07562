# Arguments that were grouped otherwise counted as the same

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `north basin south` resumed the job of `"north basin" south`.

**Cause.** The fingerprint joined them with spaces.

**Fix.** A further fact names the arguments that hold spaces. A record that lacks it is not held to it.

**Cost.** None.

**Test.** `test_arguments_that_are_grouped_otherwise_make_another_job` in `tests/cli/test_finished.py`.
