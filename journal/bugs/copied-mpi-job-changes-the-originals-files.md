# A copy of an MPI job changed the original's files

**Found by** reading the manual, by a model.

**How it showed.** A job that writes by absolute paths was copied with its folder, and the copy was resumed. It took back what the original had written since the save, and went on in the original's folder, with status 0.

**Cause.** An image keeps its paths. Only a job whose paths led to both folders was refused, and only if it had something to take back.

**Fix.** A resume is refused if its starting folder has a copy of the notes of an earlier starting folder that is still there, and both would come to the same folder of files. A path that first leads there later is refused at that write.

**Cost.** To go on in a copy, the user moves the original away and links the copy in its place.

**Test.** `test_a_copy_that_would_write_the_originals_files_is_refused` in `tests/mpi/test_mpi_copies.py`.
