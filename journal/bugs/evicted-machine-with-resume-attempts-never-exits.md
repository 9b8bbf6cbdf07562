# A machine that missed the job's end never exited under `--resume-attempts`

**Found by** an independent check of recorded histories against the promises, by a model.

**How it showed.** It still waited for the `--join` hosts twelve cut-off times after the job had finished.

**Cause.** An automatic attempt waited like a machine that a user has just started.

**Fix.** An attempt that finds no store ends after five cut-off times, and counts. The last one exits with 69.

**Cost.** A cut is outlasted for five minutes for each attempt by default, where it was outlasted for ever.

**Test.** `test_a_spare_that_misses_the_end_claims_nothing_and_exits` in `tests/cli/test_cluster_form.py`.
