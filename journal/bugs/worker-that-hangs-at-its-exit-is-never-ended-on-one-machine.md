# On one machine, a worker that hangs as it exits is never ended

**Open.** Its fix was taken back.

**Found by** independent testing of the core, by a model.

**How it showed.** The job stayed `running`, also after one Ctrl-C.

**Cause.** Workers that have exited do not count as waiting.

**Tried.** Counting them also ended a sound rank that worked on alone after the job's end, and its append came twice. That is worse. What remains of the fix is that a worker which has exited is never blamed for a hang.

**Test.** `test_a_worker_that_hangs_at_its_exit_is_ended` in `tests/faults/test_slow_and_hung.py`, an expected failure.
