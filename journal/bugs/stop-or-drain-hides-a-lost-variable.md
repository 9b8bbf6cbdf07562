# A stop or a drain hid a lost variable

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A clock in a local variable gave 857,148 for 961,200, with status 0.

**Cause.** Neither repeats a finished superstep, so there was no footprint to compare.

**Fix.** [Each save carries a footprint of what comes next](../footprints-in-saves.md), which also tells what that costs and misses.

**Test.** `test_a_resume_names_a_lost_variable_and_keeps_the_save` and `test_a_drain_names_a_variable_unless_it_is_kept` in `tests/faults/test_lost_variables.py`.
