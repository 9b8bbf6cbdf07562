# A replay doubles appends that nobody hears

**Found by** the tests of the [tally of appends](resume-doubles-lines-of-a-shared-log-that-is-held-open.md), written by a model.

**How it shows.** A program that takes a shell's place, as by `exec`, appends by `>>` in a superstep that is interrupted, and its line comes twice. So do the lines of an open stream of C that is line-buffered, or that fills its buffer within a superstep.
A stream that stays open also doubles its lines if they hold times, or if other ranks append to the file.

**Cause.** The C library calls `write` directly. A shell hands the descriptor on, so its closing is not heard either.

**Attempt.** A count of lines served times and shared logs, but [lost rows](replay-drops-new-rows-of-an-appended-table.md). `fflush` and `fclose` then wrote the buffer through the heard call, and a boundary flushed a buffer before it filled. To take a command's exit for the end of its append was rejected: one that is killed looks the same, and its line would be lost.

**Fix.** A rank's log is [part of its state](../own-files.md), so no write need be heard, and the tally is gone.

**Test.** `test_a_command_that_is_run_again_appends_once` and `test_a_log_with_times_gets_each_line_once`, and `tests/faults/test_own_files.py`.
