# `--start-over` was dropped if the first attempt halted before it began

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One host was late. The automatic resume went on with the old job and its old input.

**Cause.** Any halt cleared the flag.

**Fix.** See
[evicted-machine-starts-over-at-an-automatic-resume](evicted-machine-starts-over-at-an-automatic-resume.md).

**Cost.** None.

**Test.** `test_a_halt_before_the_start_names_the_save_and_keeps_start_over` in `tests/saves/test_one_run.py`.
