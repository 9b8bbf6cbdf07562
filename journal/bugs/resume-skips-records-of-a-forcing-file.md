# A resume skipped records of a forcing file

**Found by** independent testing of recent fixes, by a model. No release had it.

**How it showed.** A Fortran program opened its rain with no `action=`, and read forward until its own count had reached the superstep. After a resume from superstep 4, superstep 5 got the rain of 9, with status 0.

**Cause.** A save held the place of every stream that could write. The program then caught up a second time.

**Fix.** A save holds the places only of files that the worker has written through a stream that is still open. The preloaded library notes that for each descriptor, at the cost of one load in each write.

**Left.** A stream that has written, and then reads forward in this way without a new opening, is still moved.

**Test.** `test_open_streams_go_on_from_a_save`, for Fortran.
