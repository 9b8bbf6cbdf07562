# A crash of the printing machine spliced a long line

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** A line of 24,098 bytes: the start of one of 20,000, with all of it again.

**Cause.** A pipe takes a long line in parts, and the next root began that line anew.

**Fix.** A long line is written only once the pipe has room for all of it, and the pipe is enlarged for that. Such a write never
waits, so no signal cuts it short. To begin with a newline after a crash would have left half a line.

**Cost.** A pipe holds fewer long lines.

**Test.** `test_a_crash_of_the_printing_machine_splits_no_long_line` in `tests/cli/test_resumed_lines.py`.

**Left.** A line that is longer than the system lets a pipe grow, 1 MiB for most users, or that goes to a socket or terminal.
Printing a line and marking it cannot be one act, so [the manual](../../docs/output.md) has this as a rule.
