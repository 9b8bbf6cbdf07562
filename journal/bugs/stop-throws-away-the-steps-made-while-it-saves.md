# A stop threw away the steps that were made while it saved

**Found by** a stop that resumed below `saved_in_memory`, and then on slow disks by independent testing of saves, by a model.

**How it showed.** 128 supersteps were done and 86 saved in memory, and the resume began at 19.

**Cause.** Nothing held the workers at the stop's line, and a stop writes no saves from memory.

**Fix.** Seats wait at that line, and the root announces no later one. With a fixed interval the stop names its line at once. Only
holding the announcement back was tried first, and still lost the steps.

**Cost.** None.

**Test.** `test_a_stop_computes_nothing_that_it_throws_away` in `tests/faults/test_departures.py`.
