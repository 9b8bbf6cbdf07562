# A finished job stayed finished though its code would be found elsewhere

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** After a change of `LD_LIBRARY_PATH`, or with a new module beside the script, the command said "already
finished".

**Cause.** Only the old paths were looked at.

**Fix.** If that variable has changed, each library is searched for again. A namesake that is new in a folder of modules counts
too. To put the variable into the search path's digest would have run finished jobs again after any new login.

**Cost.** None.

**Test.** `test_a_finished_job_runs_again_with_code_that_is_found_first` in `tests/faults/test_found_files.py`.
