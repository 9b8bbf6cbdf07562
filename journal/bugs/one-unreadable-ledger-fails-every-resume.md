# One unreadable ledger failed every resume

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** One of six disks gave EIO for it, and each resume ended with status 1.

**Cause.** The error was thrown as if the program had failed.

**Fix.** Such a log counts as [damaged](damaged-ledger-lets-a-resume-mix-two-inputs.md), and the job goes by the others.

**Cost.** None.

**Test.** `test_one_unreadable_ledger_hinders_no_resume` in `tests/faults/test_remembered_versions.py`.
