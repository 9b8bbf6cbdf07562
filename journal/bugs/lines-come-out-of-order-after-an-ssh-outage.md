# Lines come out of order after an ssh outage

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** ssh to the printing host is down for over 10 s, and that host is drained meanwhile. A swap of a slow machine or a crash
moves the root too. Expected: Lines 0 to 399 in order. Got 0-13, 141-258, 14-140, 259-399, with status 0.

**Cause,** at `cd084d8`: src/agent/output/program_output.cpp:60 counts lines as printed after 10 s of silence, so the next root goes on
after them. Each stand-in writes to standard output by itself (read).

**Open.** Nothing has been tried, and the cause is from reading. The idea: Number the lines, and let the launcher hold later ones back until
the gap is filled or given up, which then gives status 1.

**Test:** none yet.
