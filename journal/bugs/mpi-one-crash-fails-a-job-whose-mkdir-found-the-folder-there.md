# One crash fails an MPI job whose `mkdir` had found its folder there

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** The moved rank got ENOENT in a folder that it had made sure of.

**Cause.** Only a `mkdir` that succeeded entered the folder.

**Fix.** [One that finds it enters it too](mpi-moved-rank-lacks-the-folder-that-its-command-made.md), also if it has lost a race for it.

**Cost.** One synced note for each such folder.

**Test.** The case `finds_its_folder_made` in `tests/mpi/test_mpi_ordeals.py`.
