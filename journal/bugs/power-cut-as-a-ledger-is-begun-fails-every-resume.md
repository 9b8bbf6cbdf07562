# A power cut as an agent began its log of inputs failed every resume

**Found by** `test_changes_at_random_moments_among_faults`, once, under load.

**How it showed.** A run was killed in its first second. The next failed with "a frame has bytes left over".

**Cause.** A log is first written under a name that ends in `.partial`. The reader took that for a log of 0.4.0, whose name lacks `-counted`, and decoded the count as a ledger.

**Fix.** Such a file is passed over. It never holds a record.

**Cost.** None.

**Test.** `PassesOverALogThatWasNeverBegun` in `tests/agent/input_checker_test.cpp`.
