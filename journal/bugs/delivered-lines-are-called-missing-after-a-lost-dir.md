# Lines that had been printed were called missing after a lost `--dir`

**Found by** independent testing of recent fixes, by a model.

**How it showed.** ssh was away for 14 s, and the output caught up. After a stop and the loss of `--dir`, the resume printed the rest, and exited with 1. Release 0.4.0 gave 0.

**Cause.** The records tell from which byte a run kept its lines, but not that they were delivered later.

**Fix.** The disk that kept them tells how far its receipt goes.

**Cost.** The false alarm remains if that host is missing too, if a second printer followed it, or if only a later command fetched the lines of a finished job.

**Test.** `test_kept_lines_that_have_caught_up_are_not_missed_when_the_dir_is_lost` in `tests/launch/test_endings.py`.
