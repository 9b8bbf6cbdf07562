# After a crash, a mapping or a descriptor leads to the file that a command put in the old one's place

**Found by** independent testing of MPI programs, by a model.

**How it showed.** After `sed -i` and a crash, mapped memory changed, and a write to the old file landed in the new one.

**Cause.** A file without links cannot be pinned, so the new process went by its name.

**Fix.** After its own command, a rank observes the bytes of each open file that has lost its last name, and goes on with them in its image. A save copies any other such file among the notes. A new process never takes a namesake for a file that the rank wrote on this disk, if a command has run since. A file that is only written then goes on without a name, and any other fails the job by name.

**Cost.** Up to 16 MiB of observed values for each such file, or a copy of up to 64 MiB in one save.

**Test.** The case `keeps_what_a_command_replaced`, `test_no_write_lands_in_what_another_ranks_command_put_in_the_files_place` and the next, in `tests/mpi/test_mpi_ordeals.py`.

**What failed.** The first fix had only the save's copy, so a crash before that save still swapped the file. A link before the command would not do: `gzip` refuses a file that has two.

**Left.** If no process holds the file and no save has copied it, its bytes are gone, and a read fails the job.
