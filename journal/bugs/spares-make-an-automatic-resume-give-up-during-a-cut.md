# With spares, an automatic resume gave up during a cut

**Found by** independent testing of the core, by a model.

**How it showed.** One side had enough machines and no majority. It exited with 2 after 3 s, with nine attempts unused.

**Cause.** No refusal was tried again.

**Fix.** A refusal that further disks could lift comes after the cut-off time, and `--resume-attempts` covers it. Its
status stays 2, since without attempts somebody has to act.

**Cost.** See
[resume-passes-over-the-reported-save-for-an-older-one](resume-passes-over-the-reported-save-for-an-older-one.md).

**Test.** `test_blank_spares_know_of_the_job_and_wait_for_its_disks` in `tests/saves/test_one_run.py`.
