# `--collect` silently leaves out a subfolder that is a symbolic link

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The program writes to results/frames, which is a link to a larger disk. No fault. A link to a file is followed. Expected:
30 frames, or a status that is not 0. Got none, "finished" and status 0.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:68 does not follow links to folders, and version_of passes over all that is not a file
(read). Empty folders are left out as well.

**Fix.** Links are followed, except in a circle or to a folder that holds the saves. Behind a link, a copy never replaces its own original.

**Cost.** A linked folder is listed every 2 s.

**Test.** `test_results_of_every_kind_arrive_as_they_are` in `tests/launch/test_delivery.py`.
