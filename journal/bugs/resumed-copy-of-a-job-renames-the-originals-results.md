# Resuming a copy of a job took back a rename in the folder of the original

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A job under `--local` halted after renaming `out/day0.part` to `out/day0`, and was copied. The original finished. A resume of the copy then renamed the original's `day0` to `day0.part`, with no message.

**Cause.** Notes in `--dir` cannot tell whether a file has moved with the working directory, so they count for both names. Renames were taken back under both at the worker's first change.

**Fix.** A rename that is known only under another working directory is taken back once the program uses its old name, changes its new one, or lists their folder. Dropping those renames would have broken jobs that write to absolute paths.

**Cost.** While such a rename is pending, the agent resolves the path of each of the worker's looks.

**Test.** `tests/faults/test_copied_jobs.py`.
