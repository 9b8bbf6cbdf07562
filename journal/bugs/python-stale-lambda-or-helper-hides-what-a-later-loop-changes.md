# An unused lambda or helper from an earlier loop fails the job, or drops a later loop's changes

**Found by** independent testing of the clients, by a model.

**How it showed.** An unused lambda failed the job, and an unused helper turned 1400 into 1274.

**Cause.** A later loop named an object by a way through a lost value, and the error passed for an edit of the program.

**Fix.** A placeholder keeps the parts of its value, so such a way can be followed. If they are not known, the rollback fails by
name. A save of 0.4.0 then needs `--accept-incomplete-save`.

**Cost.** Saves hold the parts of lost values.

**Test.** `test_a_lost_value_hides_no_change_of_a_later_loop` in `tests/languages/test_python_objects.py`.
