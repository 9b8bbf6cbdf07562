# On another disk, a file that a rank's command made starts again from empty

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** The collected table lacked its first part, with status 0. An append through the rank's own link made a plain file.

**Cause.** The image knew only the files that the rank itself had written.

**Fix.** A command's processes list on its ticket what they write or make. The rank observes those files, folders and links, and its own links, and keeps them as it keeps its own.

**Cost.** After each command: a `stat` for each closed file that the rank knows, a read of up to 64 MiB of each new one, and up to 16 MiB of observed values.

**Test.** The cases `builds_on_a_command` and `builds_on_a_link` in `tests/mpi/test_mpi_ordeals.py`.

**Left.** What a static tool writes, what a command writes in the background, and files with no notes above them are not followed.
