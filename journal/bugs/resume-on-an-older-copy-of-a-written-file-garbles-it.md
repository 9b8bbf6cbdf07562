# A resume overwrote an older copy of an open file from the top

**Found by** independent testing of backups, by a model.

**How it showed.** A table was put back from an earlier stop. The resume wrote its rows over the first ones, with status 0.

**Cause.** A stream whose file was shorter than its saved place was not moved at all.

**Fix.** A restart on the save's host fails by name if the file has shrunk, and no note explains that. Elsewhere the stream goes on at the file's end.
Another host may have an older file on a disk of its own, and a missing file may be a log that was deleted on purpose. Both still go on without the saved rows.

**Cost.** None.

**Test.** `test_a_resume_names_a_file_that_has_lost_saved_rows`.
