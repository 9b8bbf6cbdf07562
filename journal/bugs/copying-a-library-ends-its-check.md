# A job that copied its library no longer checked it

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** A copy into the results, a rebuild and a crash gave a mixed total, with status 0.

**Cause.** A write marked the library's name as written, whichever folder the file was in.

**Fix.** A write marks its path. A load is exempt only if it is of that file.

**Cost.** None.

**Test.** `test_a_copy_of_a_library_does_not_end_its_check` in `tests/faults/test_found_files.py`.
