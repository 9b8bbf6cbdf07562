# One crash failed a job that had waited for its input

**Found by** independent testing of inputs and changed code, by a model.

**How it showed.** The restarted worker found the file, and the job failed because it had once been missing.

**Cause.** Only the first answer counted.

**Fix.** If one worker gets both answers, with no superstep in between, it has waited, and a restart may find either. A restarted worker is judged by what the job knows
by then, since the news may come from another machine.

**Cost.** A program that waits, and also computes with the earlier answer, is left to the footprints of its replay. If every worker that waited is gone before the file comes, the restart still fails.

**Test.** `test_a_wait_outside_the_loops_lasts_through_a_crash_and_a_resume` and `test_a_wait_excuses_no_later_change` in `tests/faults/test_arguments.py`. They replace a test that expected the failure.
