# A restart loses what a library holds of an open file

**Found by** independent testing of programs that write files, by a model.

**How it shows.** A gzip stream or a netCDF file stays open, and gets a record in each superstep. After a restart the saved records are gone.
A stream that the program opens on first use is opened again, which empties its file.

**Cause.** The library's state is in memory that no save holds. The way back builds the state of an empty file.

**Fix.** The job fails at the first boundary that such a file outlives, with or without a fault. [Refusing in calm runs](../refusing-in-calm-runs.md#a-file-that-a-library-holds) has the design.
An earlier attempt refused only at the restart, and let a dataset pass that the program had opened as it was.

**Cost.** A netCDF file that stays open and is synced in each superstep was right, and is now refused too.

| rejected | why |
|---|---|
| flush the library at each save | the file's bytes would depend on when saves came, netCDF would leave its define mode, and it has no lock against other threads |
| let a stream that is opened on first use go on at its saved place | the head that the program writes again cannot be told from a row |

**Test.** `tests/faults/test_held_by_libraries.py`.
