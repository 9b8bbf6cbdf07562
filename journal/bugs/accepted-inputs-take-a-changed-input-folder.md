# `--accept-changed-inputs` let a changed `job.input` folder through

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The result mixed both versions of a file in it.

**Cause.** The folder's records were dropped, and its declaration has no digest.

**Fix.** They are kept, and a changed file in it is refused by name.

**Cost.** None.

**Test.** `test_an_input_folder_is_not_accepted` in `tests/faults/test_remembered_versions.py`.
