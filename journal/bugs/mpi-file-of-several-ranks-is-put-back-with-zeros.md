# A missing file that several ranks wrote is put back with zeros for all but one rank's records

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A missing table came back with only rank 0's records, with status 0.

**Cause.** Other writers were noticed only by a changed size.

**Fix.** Each save compares the copies of changed files with the disk (`WrittenFiles::survey`). It keeps the disk's bytes if they are few, and otherwise marks the copy as partial. Others' writes after the save show in the notes, and the job then names the file. A save costs one `stat` for each copy, and a read of each that has changed.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `records_of_all`, in `tests/mpi/test_mpi_ordeals.py`.
