# A power cut empties what an MPI program's command wrote, and the resume exits with 0

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Three files that `gzip` had made were empty after the resume, with status 0.

**Cause.** Only the command's folder was synced before the note that it was done.

**Fix.** The minder syncs the file systems of the command's folder and of the notes before it writes the status, and again once the background has ended. The worker then syncs those of the other notebooks. So each command waits for all that is unwritten there. A file system that the job does not otherwise use is not synced.

**Test.** `test_what_a_command_wrote_is_synced` in `tests/mpi/test_mpi_ordeals.py`, which sees the call but cuts no power.
