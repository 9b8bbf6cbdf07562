# A drill took a wrong output for repeated lines

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** 400 lines passed for 300.

**Cause.** Any network fault excused any number of jumps back.

**Fix.** Output may go back once for each machine that really took over the first seat.

**Cost.** None.

**Test.** `test_a_drill_excuses_no_repeat_while_the_printer_lives` in `tests/faults/test_drill_and_check.py`.

The script that showed it no longer gets so far, because Python now fails the job at its variable `done`. A copy that
calls it `_done`, which is not watched, passes with and without its trigger.
