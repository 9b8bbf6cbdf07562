# An older save from before an accepted input was called not deterministic

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** `--accept-older-save` ended with status 1, and blamed a lost variable.

**Cause.** Acceptances are recorded only since the newest save, so the worker was held to the older save's footprint.

**Fix.** A resume that may differ does not compare that footprint.

**Cost.** Such a resume does not notice a lost variable.

**Test.** `test_an_older_save_goes_on_with_an_input_that_was_accepted_since` in `tests/faults/test_remembered_versions.py`.
