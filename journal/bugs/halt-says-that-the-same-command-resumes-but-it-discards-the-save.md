# A halt advised repeating a command that has `--start-over`

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The last line said that the same command resumes. It began at 0.

**Cause.** The text did not know the command's flags.

**Fix.** The last line of such a command says to leave the flag out. `polder status` and `polder stop` do not know the command, so they always say it.

**Cost.** None.

**Test.** `test_a_halt_says_to_leave_out_start_over` in `tests/saves/test_halted_saves.py`.
