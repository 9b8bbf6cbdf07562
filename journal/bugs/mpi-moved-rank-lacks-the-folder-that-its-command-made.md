# One drain or crash fails an MPI job whose ranks made their folders with `mkdir -p`

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** The moved rank's `open` failed at the job's very end.

**Cause.** Only a `mkdir` of the rank's own that succeeded entered a folder.

**Fix.** [A command's folders are entered](mpi-moved-rank-begins-again-a-file-that-its-command-made.md), and so is one that `mkdir` finds to be there.

**Cost.** One synced note for each such folder.

**Test.** The cases `builds_on_a_command` and `finds_its_folder_made` in `tests/mpi/test_mpi_ordeals.py`.

**Considered.** Making such a folder again wherever it is absent would bring back a lock that another rank had given up.
