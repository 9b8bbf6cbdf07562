# A drill took a wrong output for repeated lines

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the operator's tools

**Cause.** 400 lines passed for 300.

**Fix.** Any network fault excused any number of jumps back.

**Cost.** Output may go back once for each machine that really took over the first seat.

**Test.** None.

`test_a_drill_excuses_no_repeat_while_the_printer_lives` in `tests/faults/test_drill_and_check.py`.
