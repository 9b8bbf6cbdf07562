# After a failed edit, the save's own file was refused

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The resume asked for the broken file back.

**Cause.** The record took the new fingerprint as soon as the run began.

**Fix.** It keeps the save's fingerprint too, until a newer save counts. A resume with that starts from the job save,
and prints again what came after it. For a file outside the fingerprint, a volunteer says that a version which was
accepted after its save is gone, with the same effect.

**Cost.** One more field in the record. An agent reads the files that were accepted since the save before it volunteers.

**Test.** `test_the_save_serves_with_its_own_files_after_a_failed_edit` and
`test_lines_of_an_accepted_file_are_printed_anew_once_it_is_put_back` in `tests/faults/test_remembered_versions.py`.
