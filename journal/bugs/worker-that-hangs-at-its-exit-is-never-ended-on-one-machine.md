# On one machine, a worker that hangs as it exits is never ended

**Found by** independent testing of the core, by a model.

**How it showed.** The job stayed `running`, also after Ctrl-C.

**Cause.** Workers that had exited did not count as waiting, and the first of them was taken for the busy one.

**Fix.** They count as waiting, and never as busy.

**Cost.** On one machine too, a rank that works on alone after the others have exited is now ended once, after `--hung-after`. It does that work again, so an append there comes twice, as it always did on several machines.

**Test.** `test_a_worker_that_hangs_at_its_exit_is_ended` in `tests/faults/test_slow_and_hung.py`.
