# A folder that a rank has renamed is back, with its old files, on the launching host

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** A file of the second cycle began with the first cycle's lines, with status 0.

**Cause.** `--collect` copies no deletions. On its new disk the rank removed only the folder's old name, and passed over a failure to do so.

**Fix.** Renaming a folder counts as removing the old name of all that the rank has in it.

**Cost.** The image lists those names.

**Test.** The case `renames_its_folder` in `tests/mpi/test_mpi_ordeals.py`.

Moving the old folder aside as a whole would miss one that the rank has made anew.
