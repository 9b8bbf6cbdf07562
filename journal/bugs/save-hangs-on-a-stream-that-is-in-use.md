# A save hung on a stream that was in use

**Found by** independent testing of the changes since 0.4.0, by a model. No release had it.

**How it showed.** A job stood still if a thread waited in `fgets`, or a loop ran in the list of a Fortran `write`.

**Cause.** `fflush(nullptr)` and gfortran's `inquire` wait for locks that are held for as long as that call or statement lasts.

**Fix.** Only C streams with pending output are flushed, under `ftrylockfile`. Another thread asks for a unit, and the save waits a second for it at most. A stream that stays in use longer is not flushed.

**Cost.** A short-lived thread per save for each regular file that a Fortran program has open to write, and one second when a unit is first found in use.

**Test.** `test_a_save_while_a_thread_reads_a_stream` and `test_a_save_inside_a_write_statement` in `tests/languages/test_unusual_orders.py`.
