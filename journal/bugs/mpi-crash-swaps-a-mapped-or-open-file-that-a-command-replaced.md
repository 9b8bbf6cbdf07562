# After a crash, a mapping or a descriptor leads to the file that a command put in the old one's place

**Found by** independent testing of MPI programs, by a model.

**How it showed.** After `sed -i`, a save and a crash, mapped memory changed, and a write to the old file landed in the new one.

**Cause.** A file without links cannot be pinned, so the new process went by its name.

**Fix.** A save copies such a file among the notes, once for each rank, and the rank goes on with the copy. A link before the command would not do: `gzip` refuses a file that has two.

**Left.** A crash before that save (an expected failure, `test_a_replay_keeps_what_a_command_replaced`), files of over 64 MiB, files that one process writes while another has them open, and disks without `O_TMPFILE` or room.

**Test.** The case `keeps_what_a_command_replaced` in `tests/mpi/test_mpi_ordeals.py`.
