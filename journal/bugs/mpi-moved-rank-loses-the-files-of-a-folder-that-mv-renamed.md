# A moved rank lacks the files of a folder that its command has renamed

**Open.** **Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** After `system("mv draft final")` and a move to another disk, the folder was empty, and an append began its file again, with status 0.

**Cause.** The command's list has only the folder's new name, and the old names are forgotten.

**Meanwhile.** Use `rename()`, or a shared folder. A fix needs a list that tells a renamed folder from one that `mkdir -p` has found.

**Test.** `test_a_folder_that_a_command_has_renamed_keeps_its_files` in `tests/mpi/test_mpi_ordeals.py`.
