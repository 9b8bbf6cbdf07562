# A second Ctrl-C made the resume repeat lines

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** 26 of 600 lines came twice.

**Cause.** The launcher killed its agents at once, and the record with the mark waited behind save files.

**Fix.** An agent that exits moves the mark in its record ahead of all other writes. A local launcher waits for that. At first
only the root was told to exit, and the others then replaced it and printed its last line again.

The wait was first cut off after 2 s. We wrongly blamed that for a failure of the test, but a record whose sync is held for 5 s does show it
(`test_a_second_ctrl_c_waits_for_a_slow_record`).

**Cost.** A second Ctrl-C waits for one sync, and 30 s on a disk that hangs.

**Test.** `test_a_second_ctrl_c_repeats_no_line_however_slow_the_disks` in `tests/cli/test_resumed_lines.py`.

**Over ssh** the relay still killed at once. Now it lets a root write its record first. That root keeps the lines that have no receipt, so the next launcher gets them
by their place, and drops those that had arrived. A stand-in that was killed behind a stalled reader also repeated part of its batch, so its mark now moves with each piece that a pipe takes.
The tests are the two `test_a_second_ctrl_c_repeats_no_line*` in `tests/launch/test_delivery.py`.
