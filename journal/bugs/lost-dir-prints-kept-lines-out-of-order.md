# With `--dir` lost, the lines that two hosts had kept came out of order

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** The printing host was drained while the launcher was gone. At the resume its login was slower, and its lines came second, with status 0.

**Cause.** The lines of a run that `--dir` had no mark of were written as they arrived.

**Fix.** Such a run gets a mark with an unknown start. Its lines are held until the new run prints or finishes, and the earliest then set the start.
Any that come later from before it go to `unread-output`, and the status is 1.

**Cost.** After the loss of `--dir`, kept lines may hold up the first new line by 10 s.

**Test.** `test_kept_lines_keep_their_order_when_the_dir_is_lost` in `tests/launch/test_delivery.py`, and `ARunWithNoMarkBeginsWithItsEarliestLines` in `tests/cli/line_order_test.cpp`.
