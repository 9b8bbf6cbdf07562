# `--collect` cannot turn a file into a folder, or back

**Found by** independent testing of `--collect`, by a model.

**How it showed.** A program removed `results/x` and wrote `results/x/y/z`, or the reverse. The job ended with status 1, and the last result never arrived.

**Cause.** Deletions are not copied, so the old copy stood in the way for good.

**Fix.** An unedited copy of a file that the job has removed gives way. Anything else stays, and the job fails as before.

**Cost.** None.

**Test.** `test_a_name_may_change_between_file_and_folder` in `tests/launch/test_deleted_results.py`.
