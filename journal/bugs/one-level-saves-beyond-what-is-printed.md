# A job of one level saved beyond what it had printed, and hung after a restart

**Found by** the simulator, with seed 10061412.

**How it showed.** The root's printing fell ten rounds behind, and a drain then moved the ranks. The job ran to its end, and never
finished: the new root asked for those rounds' lines for ever. A slow reader of the output opens the same window.

**Cause.** A line counts only once its rounds are printed. A pod that is tired of waiting detaches its part, which then counts
with its log. With one level there is no log.

**Fix.** A job of one level detaches nothing.

**Cost.** Its saves wait for a slow reader.

**Test.** `test_a_job_of_one_level_saves_nothing_beyond_what_is_read` in `tests/cli/test_resumed_lines.py`.
