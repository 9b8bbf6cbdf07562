# After a drain, a rank's `stat` makes `--collect` replace the final file with an earlier version

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** "Final: evacuate" became "early: all clear", with status 0.

**Cause.** Putting the image's copy back was heard as a write at the rank's present position.

**Fix.** Such a copy is older than any write.

**Cost.** None.

**Test.** `test_a_moved_rank_does_not_replace_a_later_file` in `tests/launch/test_mpi_collected.py`.
