# Files of saved supersteps die with their host, and the status is 0

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** One host loses power up to 2 s after its worker wrote a result. The plain crash that Polder is built for. Expected: 600
frames, or status 1 ("if a host is out of reach then"). Got 588, "finished" and status 0.

**Cause,** at `cd084d8`: Saves do not wait for files, so the replay starts after them. src/cli/remote/launcher.cpp:190 passes over a lost
host that has no seat at the end (read). src/cli/remote/collect.cpp also renames without a sync.

**Open.** Nothing has been tried, and the cause is from reading. The idea: Let a save count only when the files written before it have a
receipt, as for lines. At the least, exit with 1 if any host that ever had a seat did not end its last round. Sync the draft and the folder.

**Test:** `test_a_file_that_dies_with_its_host_fails_the_run` in `tests/launch/test_delivery.py`, expected to fail.
