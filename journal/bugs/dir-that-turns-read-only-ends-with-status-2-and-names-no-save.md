# A `--dir` that turned read-only ended the job with status 2

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The last line named no save.

**Cause.** The launcher took the job's outcome from replacements that could not make their folders.

**Fix.** Once the job has begun, a machine that never joined it has no say.

**Cost.** None.

**Test.** `test_a_dir_that_turns_read_only_halts_the_job` in `tests/saves/test_halted_saves.py`.
