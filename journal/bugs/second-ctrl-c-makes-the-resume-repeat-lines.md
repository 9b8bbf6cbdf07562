# A second Ctrl-C made the resume repeat lines

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** 26 of 600 lines came twice.

**Cause.** The launcher killed its agents at once, and the record with the mark waited behind save files.

**Fix.** An agent that exits moves the mark in its record ahead of all other writes. A local launcher gives it up to 2 s. At first
only the root was told to exit, and the others then replaced it and printed its last line again.

**Cost.** A second Ctrl-C takes up to 2 s longer.

**Test.** `test_a_second_ctrl_c_repeats_no_line_however_slow_the_disks` in `tests/cli/test_resumed_lines.py`.

**Left.** Over ssh the agents are still killed at once, so lines may repeat there.
