# A slow write on `localhost` stayed in place of the last version

**Found by** independent testing of `--collect`, by a model.

**How it showed.** The launcher kept hour 3 for hour 4, with status 0.

**Cause.** The worker overwrote the winner's copy, and its version was dropped as idle, so its bytes passed for the user's edit.

**Fix.** The history remembers the digest of a version that was written in place and lost. Those bytes count as stale, and the winner is fetched again.

**Cost.** None.

**Test.** `AnEarlierWriteThatComesLastIsNoEdit` in `tests/launch/collect_test.cpp`.
