# A job that was known only from its archive counted as finished

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** On fresh disks, a changed input gave "already finished".

**Cause.** Only machines' folders had the list of inputs.

**Fix.** The archive has the ledger too, written before each record, and founders check it.

**Cost.** One more file in the archive, which grows with the ledger.

**Test.** `test_an_archive_knows_what_the_finished_job_had_read` in `tests/cli/test_finished.py`.
