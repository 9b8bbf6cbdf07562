# A job that read the array it had written could never finish

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** It failed with "the list of files in .polder-kept/0 has changed", and so did each resume. `cd084d8` was right.

**Cause.** The input included the writes that are kept for a resume, which the finish removes.

**Fix.** `.polder-kept` is no part of any input.

**Cost.** None.

**Test.** `test_a_job_that_reads_what_it_wrote_finishes` in `tests/languages/test_zarr_replays.py`.
