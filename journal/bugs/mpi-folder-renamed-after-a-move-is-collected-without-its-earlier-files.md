# A folder that a rank renames after a move is collected without its earlier files

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** `final.2` had one frame of four, with status 0.

**Cause.** The rank only noted that the large frames were absent, and `--collect` copies no renames.

**Fix.** Under `--collect` the job fails and names the file, as it does for the rename of that file alone. Copying it to the host lets the job go on.

**Cost.** Such a job needs that help after a move, also if the folder is not collected.

**Test.** `test_a_folder_is_not_renamed_without_the_files_on_a_lost_host` in `tests/launch/test_mpi_collected.py`.

**Left.** Passing the rename on to the launcher would spare the failure.
