# A host that was evicted during its stop exited with 0

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** It said "drained: the job goes on", while the job halted.

**Cause.** An eviction has no ending, and after any signal that was taken for a drain.

**Fix.** After a stop it exits with 69, and says that it was replaced.

**Cost.** None.

**Test.** `test_a_host_that_is_evicted_during_its_stop_does_not_exit_with_0` in `tests/faults/test_cuts.py`.
