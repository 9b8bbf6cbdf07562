# After a power cut, `--collect` never fetches an MPI job's last files

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** 7 to 9 of 600 frames were missing, with status 0.

**Cause.** An agent's last notices die with it. That is harmless if the resume writes those files again, but an MPI replay skips what its disk has had.

**Fix.** A replay tells the agent of each change that it skips. A command's ticket lists what its processes wrote, so those names are told again too.

**Cost.** One notice for each file of a replayed batch.

**Test.** `test_the_last_files_before_a_power_cut_arrive` in `tests/launch/test_mpi_collected.py`.
