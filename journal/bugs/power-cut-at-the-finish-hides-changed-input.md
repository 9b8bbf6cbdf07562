# A job that lost power as it finished never ran again

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a power cut just behind the finish, a changed input gave "already finished".

**Cause.** The list of inputs was written last of all, and a missing list meant that nothing had changed.

**Fix.** The ledger is appended to a log on disk before every record. A finished job without a log runs again.
The logs were first named `job-*`, and so passed for saves with whoever looked for those.

**Cost.** A job that an earlier release finished runs once more.

**Test.** `test_a_job_without_its_list_of_inputs_has_not_finished` in `tests/cli/test_finished.py`.
