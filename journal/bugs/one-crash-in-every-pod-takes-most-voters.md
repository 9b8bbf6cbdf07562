# One crash in every pod could take most voters

**Found by** independent testing of the core, by a model.

**How it showed.** A job of 8 pods was refused with 16 of its 24 disks.

**Cause.** 15 voters were spread over all pods.

**Fix.** See [two-sides-run-after-a-cut-takes-most-voters](two-sides-run-after-a-cut-takes-most-voters.md).

**Cost.** None.

**Test.** `OutlastAnyOneCrashInEveryPod` in `tests/protocol/voters_test.cpp`.
