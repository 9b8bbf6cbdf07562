# A job could not copy its script over yesterday's copy

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** `shutil.copy` raised `SameFileError`. The first copy had mode 777.

**Cause.** Files with the same bytes shared one copy in memory, which had that mode.

**Fix.** Each name is shown a copy of its own, with its file's mode.

**Cost.** Up to 16 MiB and 512 descriptors more in an agent. Beyond that, copies are shared.

**Test.** `test_a_job_copies_its_settings_over_the_last_copy` in `tests/faults/test_found_files.py`.
