# A superstep that ran again did not read back what it had written

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** Three solves that passed values through a scratch file gave `[6, 6, 6]` for `[2, 4, 6]`.

**Cause.** Only writes went to a stand-in.

**Fix.** The [overlay](superstep-that-runs-again-deletes-newer-files.md) serves reads too.

**Cost.** None.

**Test.** `test_a_superstep_that_runs_again_replaces_no_newer_file` in `tests/languages/test_python_loops.py`.
