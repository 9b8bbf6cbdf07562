# Both sides of a cut ran the job

**Found by** independent testing of the core, by a model.

**How it showed.** Two of five machines kept the store and went on. The other three, with spares, had a majority and
resumed.

**Cause.** The root changed the voters without a majority of the old list.

**Fix.** While the voters that it has lost are a majority, the root delivers, prints and decides nothing, and keeps the
list (`src/protocol/lifecycle/voter_watch.cpp`). Voters that left as planned, or whose address is back, are not lost. It
halts after the cut-off time. Voters are taken from at most five pods, one from each domain, so that one crash in every
pod takes at most half.

**Cost.** A job that loses most voters at once halts even if it could rebuild, and its resume needs `--without-majority`
if they are gone for good.

**Test.** `test_a_side_that_has_lost_most_voters_stands_still` in `tests/saves/test_one_run.py`, and
`OutlastAnyOneCrashInEveryPod` in `tests/protocol/voters_test.cpp`.
