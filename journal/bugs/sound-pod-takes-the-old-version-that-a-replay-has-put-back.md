# A sound pod took the old version that a replay had put back

**Open.** The read is right now. The rename fails the job, and a resume is right. To divert all versions would give pod-mates that read them the last one.

**Found by** independent testing of programs that write files, by a model.

**How it showed.** It read half a file, or renamed "all is calm" in place of "leave the town", with status 0.

**Cause.** A replay rewrote every file that no other pod had changed yet.

**Fix.** A file that was written once is not rewritten. A rename of a version that was put back fails the job by name.

**Cost.** None.

**Test.** The habit `writes_a_table_once`, in `tests/faults/test_file_habits.py`. Also `test_a_rename_of_a_version_that_a_replay_has_put_back_fails_by_name` in `tests/faults/test_shared_files.py`.
