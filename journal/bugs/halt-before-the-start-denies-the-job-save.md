# A halt before the start said that there was no job save

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One host did not come. The others said that the same command starts again.

**Cause.** An ending took its job save from the plan.

**Fix.** Before a plan, it names what the volunteers' records do, or the machine's own.

**Cost.** None.

**Test.** `test_a_halt_before_the_start_names_the_save_and_keeps_start_over` in `tests/saves/test_one_run.py`.
