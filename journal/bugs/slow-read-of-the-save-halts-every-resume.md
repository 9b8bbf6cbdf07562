# A save that was slow to read could not be resumed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Each resume halted with "no machine had the save".

**Cause.** Only a copy between machines counted as progress.

**Fix.** So does a read of the machine's own, and a holder answers that it is reading.

**Cost.** A read that never returns is waited for, as the agent's exit would wait for it.

**Test.** `test_a_slow_read_is_no_cut` in `tests/saves/test_whose_save.py`.
