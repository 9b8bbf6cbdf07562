# An edited scenario began from the old one's series

**Found by** independent testing of a fix to the forecast, by a model.

**How it showed.** A job was killed before its first save, its scenario was mended, and it ran again with `--accept-changed-inputs`. Its first period had the
rows of the old live file, with status 0. If a series was added or removed, rank 0 crashed. A much shorter `duration` was not taken.

**Cause.** The job kept its number, so it took the rows of `forcing_used.csv` again. Only a save checks that the scenario is the same.

**Fix.** The folder's mark holds a digest of the scenario too, and a job with no save takes rows only under the same one. A shorter duration counts from the start.

**Cost.** None.

**Test.** `test_a_job_with_no_save_begins_again_with_the_edited_scenario` in `tests/flood_files/test_daily_cycle.py`.
