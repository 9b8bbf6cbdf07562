# A raced version was not kept, although the last line said so

**Found by** independent testing of `--collect`, by a model.

**How it showed.** In a race with `localhost`, only that host's version was on the launching machine.

**Cause.** The worker overwrote the other copy in place, and only a winner was ever fetched.

**Fix.** A rival that lies neither under the name nor beside it is fetched too.

**Cost.** None.

**Test.** `ARivalThatWasOverwrittenIsFetchedAgain` in `tests/launch/collect_test.cpp`.
