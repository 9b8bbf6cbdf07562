# After a failed edit, the save's own file was refused

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The resume asked for the broken file back.

**Cause.** The record took the new fingerprint as soon as the run began.

**Fix.** It keeps the save's fingerprint too, until a newer save counts. A resume with that starts from the job save,
and prints again what came after it. If only a file outside the fingerprint is put back, the lines that the accepted
version gave are not printed again.

**Cost.** One more field in the record.

**Test.** `test_the_save_serves_with_its_own_files_after_a_failed_edit` in `tests/faults/test_remembered_versions.py`.
