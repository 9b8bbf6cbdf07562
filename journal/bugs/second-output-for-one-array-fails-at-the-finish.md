# Two outputs of one array failed the job at its end, or deleted the array

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** With 1 and 3 writes the job failed at its finish. With 3 and 0 the array was deleted, with status 0. `cd084d8`
was right.

**Cause.** Each `Output` counted its own writes, but they shared the folder's mark, and each put the store back to its own count.

**Fix.** The mark counts the writes of all outputs of a folder.

**Cost.** None.

**Test.** `test_two_outputs_share_a_store` in `tests/languages/test_zarr_replays.py`.
