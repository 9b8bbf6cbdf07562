# A replay doubled a row of a shared log that had been emptied

**Fixed.** Found by the generated test of [the policy](../replayed-changes.md#the-policy-as-a-pure-function), in 26 of its first 10,000 programs.

**How it showed.** Several ranks append to a log, and one empties it now and then. A pod crashed in a superstep that had appended, and the job ended with that row twice.

**Causes.**

1. The replay took the log for one that it had emptied again, although it had left that change out.
2. A replay that left such an append out did not note that the superstep had now ended. A second replay made the append, and left out the later emptying.

**Fix.** An emptying counts only if this replay has made it, or is yet to come. An append that is left out ends its stretch like one that is made.

**Tests.** `ReplayPolicy.LeavesTheFilesOfASerialRun`, and `test_an_append_to_a_log_that_was_emptied_is_not_repeated` for the first cause.
