# The first resume after an upgrade erased the lines that cd084d8 had kept

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** Lines 15 to 147 were never printed, with status 0.

**Cause.** That release did not note how much of `output` was kept, so none of it counted.

**Fix.** On such a disk, all that lies beyond the receipt counts. It is printed if the record has this command, and otherwise goes to `unread-output`.

**Cost.** Lines beyond the save come twice, with the notice that the later ones replace them.

**Test.** `test_kept_lines_are_printed_wherever_the_job_goes_on` in `tests/launch/test_delivery.py`.
