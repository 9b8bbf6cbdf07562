# `polder check` never ended on a lost clock

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** With `while (time < end)` it gave no verdict in ten minutes.

**Cause.** Each forced rollback set the clock back, and runs were compared only at their end.

**Fix.** [A later run is held to the length of the first](../what-check-compares.md#it-never-ended-on-while-time--end).

**Test.** `test_check_finds_the_mistake_and_passes_its_cure` and `test_check_ends_although_the_program_hangs_after_a_rollback` in `tests/faults/test_lost_variables.py`.
