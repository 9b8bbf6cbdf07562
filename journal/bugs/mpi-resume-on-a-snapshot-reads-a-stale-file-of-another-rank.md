# After its folder goes back to a snapshot, a rank silently reads a stale file that another rank wrote

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Rank 1 read version 1 after rank 0 had written version 2, with status 0.

**Cause.** A rank checked only its own files, and only when it used them.

**Fix.** A new process at once puts back or names each of its files whose notes are behind. Every rank sees by the notes' turn that the folder has gone back, and waits up to 60 s for the others to mend (`SnapshotWatch`).

**Test.** `test_a_snapshot_gets_the_file_that_only_another_rank_reads` in `tests/mpi/test_mpi_ordeals.py`.
