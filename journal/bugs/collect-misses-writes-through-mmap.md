# `--collect` delivers a stale copy of a file that is written through a mapping

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** `numpy.memmap`, or any `mmap`, for a result. No fault. Expected: 60 values in each of 3 files. Got 7, 11 and 6, the rest
zeros, with status 0.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:76 takes time stamp and size for the version. A write to a page that is already dirty
changes neither (read). The same holds for two writes within one tick, as on a file system with whole seconds.

**Fix.** The ledger holds a digest, and the last round of each relay compares contents.

**Cost.** Each agent of a host reads all collected files of that host once more as it ends. Not measured.

**Test.** `test_results_of_every_kind_arrive_as_they_are` in `tests/launch/test_delivery.py`.
