# A missing script made a resume forget all versions of code

**Found by** reading the code, in independent testing by a model.

**How it showed.** With its script deleted, a resume did not go on with its copies.

**Cause.** The fingerprint lacked that script, which passed as unchanged but made another edition.

**Fix.** A resume keeps the facts of missing files.

**Cost.** None.

**Test.** `test_a_missing_script_leaves_the_modules_as_they_were` in `tests/faults/test_remembered_versions.py`.
