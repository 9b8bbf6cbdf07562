# A drain kills a background command of `system()`, and the job says nothing

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A product had only its first half, with status 0.

**Cause.** The command was in the machine's process group.

**Fix.** [A minder runs each command](mpi-command-of-over-two-minutes-fails-the-job.md), in a session of its own, and stays until all that it left running has ended. If the minder dies first, a new process or the finish names the command, where it sees the same notes.

**Test.** `test_a_command_in_the_background` in `tests/mpi/test_mpi_ordeals.py`.
