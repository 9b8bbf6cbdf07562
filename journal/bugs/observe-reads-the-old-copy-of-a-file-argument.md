# `observe` never saw an update of a file among the arguments

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** It gave the old value to the end, with a hint and status 0.

**Cause.** The job's copy was shown inside `observe` too.

**Fix.** Inside it, an argument is read as it is and nothing is noted, unless it is a script or a declared input.

**Cost.** None.

**Test.** `test_an_observed_argument_is_seen_as_it_is_now` in `tests/faults/test_found_files.py`.
