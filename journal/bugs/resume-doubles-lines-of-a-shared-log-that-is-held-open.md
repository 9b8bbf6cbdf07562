# A resume doubles lines of a shared log that is held open

**Open.** Found by independent testing of recent fixes, by a model. 0.4.0 doubles them too.

**How it shows.** One rank holds the log open when the job is killed. The resume repeats that rank's lines since the save, and another pod's line from before the loop.

**Cause, by reading.** `Judge::holds_append` trusts no note of a holder, as it cannot tell what was still buffered.

**Test.** `test_a_resume_doubles_no_line_of_a_log_that_is_held_open`, an expected failure.
