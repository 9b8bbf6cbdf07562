# One unreadable folder hides the other results from `--collect`

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The folder on the hosts has a subfolder that the user may not read, such as the `lost+found` of a disk of its own, or a
colleague's. No fault, any user but root. Expected: 300 frames. Got 97, "finished" and status 0. It hides all that the listing has after it.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:68-69: an error ends the iterator, and it is taken for a file that has moved (read). An
unreadable file is passed over silently too (next(): nothing is read, and `is_last` stays false).

**Fix.** Each folder is listed by itself. An unreadable file or folder gives status 1, unless it was there before the job.

**Cost.** None.

**Test.** Only the reproducing script: the suite has no test yet that runs as another user than root.
