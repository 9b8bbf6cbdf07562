# `--collect` never fetches what an MPI program's command writes after a stop

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** The file stayed on its host, with status 0.

**Cause.** The command outlived its agent, so nobody heard the write.

**Fix.** A replay [tells of a ticket's names](mpi-resume-never-collects-files-from-just-before-a-power-cut.md). A new worker does so for commands that went on in the background unheard.

**Cost.** None.

**Test.** `test_what_a_command_writes_after_a_stop_arrives` in `tests/launch/test_mpi_collected.py`.

**What failed.** The first fix missed a command that the rank was still waiting for.
