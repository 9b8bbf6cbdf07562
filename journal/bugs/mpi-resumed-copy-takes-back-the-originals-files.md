# Resuming a copy of an MPI job took back the files of the original

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A job was copied with `cp -a`, and the original went on. The copy was resumed in its own folder with `--accept-changed-inputs`. That took 26 frames from the original, which later ended with status 0 and 34 of 60 frames.

**Cause.** The job's record, the image and the starting folder's notebook all name notebooks by absolute paths, and a resume settled each one that it could reach. So did any look at a file below one. The end of the copy also removed the original's notes in folders beside the starting one.

**Fix.** Each notebook lists the ways by which the program came to its folder: a starting folder and a relative path, or none for an absolute name (`src/image/files/ways.cpp`). A run to which no way applies passes the notebook over, and uses the one of the same identity to which the relative path now leads. If that is missing, or the program writes in both, a resume that may differ is refused. Searching for a notebook of the same identity near the starting folder was rejected: it would take a user's copy of the results for the job's own. Notebooks of 0.4.0 have no ways, so of those only the starting folder's is known for a copy.

**Cost.** One small synced file for each way to a notebook, and a few look-ups at a process's first change in each folder. A resume that may differ, in another starting folder without the notes, now asks for them. Before, it took back the files in the old one.

**Test.** `tests/mpi/test_mpi_copies.py`.
