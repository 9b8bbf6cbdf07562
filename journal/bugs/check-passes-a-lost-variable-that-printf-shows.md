# `polder check` passed a lost variable that `printf` showed

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** The check passed, and after a crash the job printed about 60,000 for 79,800.

**Cause.** Only lines that went through Polder were compared.

**Fix.** [Each worker's own lines are compared too](../what-check-compares.md#it-did-not-look-at-printf).

**Test.** `test_check_compares_what_printf_shows` in `tests/faults/test_lost_variables.py`.
