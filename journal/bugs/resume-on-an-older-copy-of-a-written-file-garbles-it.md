# A resume overwrote an older copy of an open file from the top

**Found by** independent testing of backups, by a model.

**How it showed.** A table was put back from an earlier stop. The resume wrote its rows over the first ones, with status 0.

**Cause.** A stream whose file was shorter than its saved place was not moved at all.

**Fix.** A file of one rank [comes back from the save](../own-files.md). A restart fails by name if a larger or a shared one has shrunk, and no note explains that.

**Cost.** None.

**Test.** `test_a_resume_names_a_large_file_that_has_lost_saved_rows`.
