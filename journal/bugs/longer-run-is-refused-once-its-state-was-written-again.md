# A longer run was refused once its initial state had been written again

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Tuesday began from Monday's state and was stopped. Monday was run again. Tuesday, with a longer `duration` and
`--accept-changed-inputs`, failed with ".zattrs has changed".

**Cause.** An input folder cannot be accepted, and that was said at the resume, also of one that the program was done with.

**Fix.** It is said when the program declares the folder again. Until then the job has its copies, as in any resume.

**Cost.** None.

**Test.** `test_a_saved_run_no_longer_needs_its_initial_state` in `tests/flood_files/test_daily_cycle.py`.
