# `--collect` installs a file with a hole cut out of it after a full disk

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The launching machine's disk is full for 0.1 s while a large file arrives. An ordinary fault. Expected: The whole file,
or none. Got depth.bin under its real name with 15,826,944 of 16,777,216 values, 14.5 million in the wrong place. The status is 1, but the
message says only that results may still be on the host.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:119 appends each part without a look at its offset, so the parts after a failed one are
added and the last one renames the draft (read). The sender has it as sent.

**Fix.** The draft stays open, each offset is checked, and a failure drops the draft. The file stays due.

**Cost.** None.

**Test.** `InstallsNoFileThatLacksAPart` in `tests/launch/collect_test.cpp`. It uses the new interface, so it was not run on the old code.
