# A forecast took a withdrawn edit again

**Found by** independent testing of resumes, by a model.

**How it showed.** A wrong edit of a series was accepted, the run was killed before a job save, and the old file was put back. The resume still had the wrong rain for a period.

**Cause.** A resume took again every row of `forcing_used.csv` that its save lacked, also of series that are not live.

**Fix.** Rows of such a series, or of `duration`, are owed only while its file still gives them. Live updates are kept as before.
A job with no save begins with the rows that the file has now. Merely dropping the old ones left it with none, and its workers crashed.

**Cost.** None.

**Test.** `test_an_edit_that_no_save_has_goes_with_its_file` in `tests/flood_files/test_daily_cycle.py`.
