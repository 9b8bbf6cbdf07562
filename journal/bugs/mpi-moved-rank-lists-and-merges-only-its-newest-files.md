# On another disk, a rank's listings and commands miss its own earlier files

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** Of six parts, two were counted and merged, with status 0.

**Cause.** A file was put back only when the program named it.

**Fix.** A listing includes the rank's files that are away. Before a command, all that the image holds are put back. For `--collect` such a copy is older than any write, or it would replace another rank's later version.

**Cost.** After a move, a look at each file that is away, for each listing and command.

**Test.** The case `merges_its_parts` in `tests/mpi/test_mpi_ordeals.py`.

**Open.** A command still misses a file that the image does not hold, such as a closed one of over 1 MiB. Failing the job at every command would stop the many programs whose commands use no such file. `test_a_command_misses_no_large_file` is an expected failure.
