# A stop lost the buffered records of an open file

**Open.** C and Fortran are fixed. The buffers of Python's files and of `std::ofstream` are in no list that a save could walk. The habit `buffers_its_rows` shows it.

**Found by** independent testing of programs that write files, by a model.

**How it showed.** All records from before the save were NUL bytes, with status 0.

**Cause.** A save flushed no stream.

**Fix.** It flushes those of C and of gfortran. gfortran's flush of all units skips those of `newunit=`, and a flush or an inquiry by number crashes on what an internal write leaves behind. So we ask for the unit of each open descriptor.

**Cost.** A save waits for the sync of what the worker has changed since the last one. A job that changes no file pays nothing.

**Test.** `test_a_save_flushes_the_units_of_fortran` in `tests/faults/test_file_habits.py`.
