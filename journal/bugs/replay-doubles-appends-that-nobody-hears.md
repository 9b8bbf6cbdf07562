# A replay doubles appends that nobody hears

**Open.** It is what the [tally of appends](resume-doubles-lines-of-a-shared-log-that-is-held-open.md) leaves.

**Found by** the tests of that fix, written by a model.

**How it shows.** A program that takes a shell's place, as by `exec`, appends by `>>` in a superstep that is interrupted, and its line comes twice. So do the lines of an open stream of C that is line-buffered, or that fills its buffer within a superstep.
A stream that stays open also doubles its lines if they hold times, or if other ranks append to the file.

**Cause.** The C library calls `write` directly. A shell hands the descriptor on, so its closing is not heard either.

**Attempt.** A count of lines served times and shared logs, but [lost rows](replay-drops-new-rows-of-an-appended-table.md). `fflush` and `fclose` now write the buffer through the heard call, and a boundary flushes a buffer before it fills. To take a command's exit for the end of its append was rejected: one that is killed looks the same, and its line would be lost.

**Test.** `test_a_command_that_is_run_again_appends_once` and `test_a_log_with_times_gets_each_line_once`, which are expected failures.
