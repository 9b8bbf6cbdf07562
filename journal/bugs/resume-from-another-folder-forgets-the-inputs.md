# A resume from another working directory took changed inputs

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** With absolute paths and an edited input, the resume mixed two versions, with status 0.

**Cause.** A file under the working directory had a relative name, however it was given.

**Fix.** Absolute words of the command, and the folder of an absolute script, keep their names. Records of format 2 are renamed
when they are read.

**Cost.** None.

**Test.** `test_absolute_paths_mean_the_same_in_another_working_directory` in `tests/faults/test_found_files.py`.
