# A stop was undone by `--resume-attempts`

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A job that was stopped while a pod waited for a spare halted for that reason, resumed, and ran on.

**Cause.** Only the stop's own ending was marked as asked for.

**Fix.** Every ending of a machine that has heard of the stop is marked, and still writes the saves in memory. `polder stop` also
signals the launcher once the run has ended. The far side of a cut cannot hear of a stop.

**Cost.** None.

**Test.** `test_a_stop_stays_stopped_if_something_else_halts_the_job_first` in `tests/faults/test_departures.py`.
