# A restart loses what a library holds of an open file

**Open.** The common cases now fail by name, where they ended with status 0 and a wrong file.

**Found by** independent testing of programs that write files, by a model.

**How it shows.** A gzip stream or a netCDF file stays open, and gets a record in each superstep. After a restart the saved records are gone.
A stream that the program opens on first use is opened again, which empties its file.

**Cause.** The library's state is in memory that no save holds. The way back builds the state of an empty file.

**Attempt.** A save lists such files, by their first bytes, their names or their Python class, and a restart refuses them. Lock files, logs and databases do not count, nor does a compressed file of Python's that no superstep has written.
It also refuses a sound job that creates a dataset before its loop and writes it only afterwards, as the two look alike. `--accept-incomplete-save` lets that go on.
A file that the way back opens as it is passes, since it is right if the program syncs it. If not, records are still lost in silence. So are those of a library that is not on the list.

| rejected | why |
|---|---|
| flush the library at each save | the file's bytes would depend on when saves came, netCDF would leave its define mode, and it has no lock against other threads |
| let a stream that is opened on first use go on at its saved place | the head that the program writes again cannot be told from a row |

**Test.** `tests/faults/test_library_files.py`, with two expected failures.
