# An argument that was a link escaped its copy

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The program opened the link's real path, and read the new target.

**Cause.** Links were followed once, when the agent started.

**Fix.** They are followed again when a worker starts, and before each data file is opened if there are at most 32
names.

**Cost.** A few more `lstat` calls for each file that a worker opens.

**Test.** The case "resolved argument" of `test_a_change_while_the_job_runs` in `tests/faults/test_switched_files.py`.
