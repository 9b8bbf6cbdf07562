# On another disk, a rank's listings and commands miss its own earlier files

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** Of six parts, two were counted and merged, with status 0.

**Cause.** A file was put back only when the program named it.

**Fix.** A listing includes the rank's files that are away. Before a command, all that the image holds are put back. For `--collect` such a copy is older than any write, or it would replace another rank's later version.

The image holds no closed file of over 1 MiB, so no command can be given that. The job now fails before a command that may use such a file, and names it. A command still runs if it has only plain words and known tools, such as `mkdir`, `mv` and `gzip`, and names neither the file nor a folder above it. An older version on the new disk counts as absent, or is replaced if the image has a copy.

**Cost.** After a move, a look at each file that is away, for each listing and command. A rank that has left large files behind in an unshared folder fails the job at its next script, even one that needs none of them. The user copies them, or creates the file that the message names, and resumes.

**Test.** The case `merges_its_parts`, `test_a_command_misses_no_large_file` and the test after it in `tests/mpi/test_mpi_ordeals.py`.

**Rejected.** To watch what the command opens finds out too late: it has then half run, may have removed the parts that it did find, and cannot run again. A static tool would pass unseen.
