# After one crash, `--collect` replaces an MPI job's final file with an earlier version

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** "Final: evacuate" became "early: all clear", with status 0.

**Cause.** A write in a later view beats all writes of an earlier one. The moved rank repeated its early write on a spare, and the survivor skipped its final one.

**Fix.** [A replay tells of what it skips](mpi-resume-never-collects-files-from-just-before-a-power-cut.md).

**Cost.** The same.

**Test.** `test_a_moved_rank_does_not_replace_a_later_file` in `tests/launch/test_mpi_collected.py`.
