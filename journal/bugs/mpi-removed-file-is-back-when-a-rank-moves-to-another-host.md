# A file that a rank has removed is back once the rank moves to another host

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Yesterday's warning stood above today's, although the rank had removed the file.

**Cause.** The image forgot a name once it was removed.

**Fix.** The image keeps removed names. A disk that has not had the removal sets the file aside. One that is newer than the removal may be a delivery, so the job names it once. Each removed name adds about 100 bytes to a save.

**Test.** `test_a_removed_name_on_another_disk` in `tests/mpi/test_mpi_ordeals.py`, and the next test there.
