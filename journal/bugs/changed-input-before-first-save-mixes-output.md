# A job with no save began again with another input, and left out its first lines

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Lines 0 to 20 came from the old file, and the rest from the new.

**Cause.** The mark of what was printed outlived the run, but the ledger did not.

**Fix.** The ledger is on disks. A job with no save and a changed input is a new job, which prints all its lines.

**Cost.** An agent that finds a record with no job save reads the inputs before it volunteers.

**Test.** `test_a_job_with_no_save_and_another_input_begins_anew` in `tests/faults/test_remembered_versions.py`.
