# A moved rank lacks the files of a folder that its command has renamed

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** After `system("mv draft final")` and a move to another disk, the folder was empty, and an append began its file again, with status 0.

**Cause.** The command's list had only the folder's new name, and the old names were forgotten.

**Fix.** The list tells a renamed folder from one that `mkdir` has made or found. The first stands for all that is in it.

**Cost.** A look at each of those files.

**Test.** `test_a_folder_that_a_command_has_renamed_keeps_its_files` in `tests/mpi/test_mpi_ordeals.py`.
