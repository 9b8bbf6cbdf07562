# A last version was dropped if it repeated older bytes

**Found by** independent testing of `--collect`, by a model.

**How it showed.** Of 300 files, 7 to 10 kept the earlier write of `localhost`, with status 0.

**Cause.** The last offer overtook that write's notice, so its bytes passed for the user's edit of the winner.

**Fix.** The history remembers the digest of a version that was written in place and lost. Those bytes count as stale, and the winner is fetched again.

**Cost.** If the notice comes after the last offer, the status is 1 until the same command is given again.

**Test.** `ALastVersionMayRepeatOlderBytes` in `tests/launch/collect_test.cpp`.
