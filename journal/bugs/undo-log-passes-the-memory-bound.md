# The undo log of an updated array took one or two more copies of it

**Found by** a test that failed now and then.

**How it showed.** `test_no_pattern_of_access_passes_the_bound[update]` saw 326 MiB, with a bound of 320. By hand, machines took
264 to 353 MiB, and 230 to 255 at `cd084d8`. All of the excess was the workers' private memory.

**Cause.** The log that lets a superstep [run again](early-exit-forgotten-on-reentry.md) copied the whole tile into a string,
which also doubled as it grew.

**Fix.** Bytes that the tile's last save or publication has are not copied: the log refers to them. The rest goes into blocks that
never move. The same runs take 206 to 231 MiB.

**Cost.** A comparison before each copy, which usually replaces it.

**Test.** That test, with its bound as it was, and `tests/worker/undo_log_test.cpp`.
