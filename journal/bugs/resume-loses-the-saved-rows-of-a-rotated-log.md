# A resume lost the saved rows of a rotated log

**Found by** independent testing of the fixes to written files, by a model.

**How it showed.** A log was renamed to `log.21` after the save at 20. The resume renamed the newer log over it, so rows 15 to 19 were gone, with status 0.

**Cause.** A rename was taken back only if its old name had been used once.

**Attempt.** The first rename after the save was taken back, if its new name was used once. Rows between the save and the rename came twice, and those under a name that is used again were lost.

**Fix.** The log and its earlier parts are [part of the rank's state](../own-files.md), or their absence is. One that is too large for a save is found under its later name, by its last block.

**Test.** `test_a_rotated_log_keeps_its_saved_rows` and the one after it in `tests/faults/test_resumed_files.py`.
