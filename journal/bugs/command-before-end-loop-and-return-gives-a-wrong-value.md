# A superstep that ended its loop and also returned got nothing from its command

**Found by:** independent testing of earlier fixes, by a model.

**How it showed:** After a stop and a resume, a function returned 0 for the 42 that its command had printed, with status 0. Release 0.4.0 failed that job.

**Cause:** The [fix for a command before `break`](old-save-with-a-command-before-break-fails-despite-end-loop.md) left the command out in any superstep that called `end_loop()`, even if it then jumped.

**Fix:** The superstep must also run to its end. Otherwise the job fails, as the manual says.

**Cost:** None.

**Test:** `test_a_superstep_that_runs_again_starts_no_child` in `tests/faults/test_semantics.py`.
