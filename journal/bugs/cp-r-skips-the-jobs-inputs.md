# `cp -r` skipped the job's inputs and scripts

**Found by** independent testing, by a model.

**How it showed.** A program kept its settings, sources and data beside its results with `cp -r`. That said "skipping file, as it was
replaced while being copied", and the job ended with status 0 and empty folders. Plain `cp` did so for an argument that nobody had opened.

**Cause.** `cp` compares the inode of the name with that of the open file, and the latter was the job's copy.

**Fix.** In `stat`, `fstat` and their kin, a copy bears the device and inode number of its original. Not chosen: answering `lstat` with
the copy, which would make an input of every script that `find` or `rm -r` passes.

**Cost.** One more `stat` for each use of a copy.

**Test.** `test_cp_takes_the_jobs_copy_for_the_file` in `tests/faults/test_found_files.py`.
