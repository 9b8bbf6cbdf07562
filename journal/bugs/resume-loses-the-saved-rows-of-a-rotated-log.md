# A resume lost the saved rows of a rotated log

**Found by** independent testing of the fixes to written files, by a model.

**How it showed.** A log was renamed to `log.21` after the save at 20. The resume renamed the newer log over it, so rows 15 to 19 were gone, with status 0.

**Cause.** A rename was taken back only if its old name had been used once.

**Fix.** For a log that one rank appends to, the first rename after the save is taken back, if its new name was used once. That rank does it before its first change.

**Cost.** None. Still open: its rows between the save and the rename come twice. And rows are lost with a new name that is used again, where the notes cannot tell which rename came first, and a log of several ranks.

**Test.** `test_a_rotated_log_keeps_its_saved_rows` in `tests/faults/test_resumed_files.py`. The one after it is expected to fail.
