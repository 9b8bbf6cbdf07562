# The guard of files dropped writes to a file that the same process had just begun

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** A report that `main` opens anew lost its rows after a resume, and began with NULs.

**Cause.** The way back in emptied the real file, and the supersteps that ran again wrote to a stand-in.

**Fix.** The preloaded library remembers the last 4,096 files that were empty when the process opened them. No later superstep's
bytes can be in those, so they are not guarded.

**Cost.** One `fstat` for each file that is opened to be made.

**Test.** `test_a_report_that_is_begun_anew_gets_its_rows_again` in `tests/languages/test_python_loops.py`.
