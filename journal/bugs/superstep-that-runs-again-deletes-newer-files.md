# A superstep that ran again deleted newer files, and put old ones there

**Found by** independent testing of the Python interface, by a model.

**How it showed.** `zarr.save`, GDAL and `os.remove` delete a file before they write it. After a resume, such files had the values
of an earlier superstep. `cd084d8` was right, so the fix of early exits had brought this.

**Cause.** The guard covered `open` and `rename` only, and a deleted file counted as new.

**Fix.** An overlay replaces the shadows (`src/worker/loops/overlay.hpp`). Whatever changes or removes an existing name acts on a
stand-in in a temporary folder, and the process sees that stand-in from then on. Free names stay real: in the overlay, each call
that the library does not see would fail on a temporary file.

**Cost.** A worker that is killed in such a superstep leaves its temporary folder behind.

**Test.** `test_a_superstep_that_runs_again_replaces_no_newer_file` in `tests/languages/test_python_loops.py`, in six ways.

**In 0.4.0** [stores through an older mapping are dropped too, and a child process fails the job](../kept-variables.md#files-in-a-superstep-that-runs-again)
(`test_after_a_crash_the_result_is_right` and `test_a_superstep_that_runs_again_starts_no_child` in `tests/faults/test_semantics.py`).

**Not covered.** A file that a later superstep has deleted is made again.
