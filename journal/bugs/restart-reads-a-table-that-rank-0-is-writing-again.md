# After a restart, ranks read a table that rank 0 was writing again

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Wrong sums, with status 0.

**Cause.** The way back has no boundaries, and rank 0 rewrote the real file.

**Fix.** Its write goes to a shadow while the file is as it left it. Our first fix missed `np.savetxt`, which empties its file twice. A run that accepts a changed program or input still writes the file anew.

**Cost.** The shadow takes room under `--dir` until the worker is back.

**Test.** The habit `writes_a_table_once`, in `tests/faults/test_file_habits.py`.
