# One failed `--accept-changed-inputs` made a save unusable

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** The plain command then failed for good, although the save held the old bytes.

**Cause.** The failed run had logged the new version as accepted.

**Fix.** Records say which files are declared. No run of the same program can go on from a save with another version of one, so
such a logged version is passed over.

**Cost.** None.

**Test.** `test_an_acceptance_that_fails_leaves_the_save_its_copy` in `tests/faults/test_found_files.py`.
