# A mapping from a superstep that ran again never reached its file

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** After a crash the file had about 63 of 600 cells, with status 0.

**Cause.** The program had mapped a stand-in, and only descriptors got their files back.

**Fix.** Shared mappings get them back too.

**Cost.** None.

**Test.** `test_a_mapping_from_a_superstep_that_runs_again_reaches_its_file` in `tests/languages/test_python_loops.py`.
