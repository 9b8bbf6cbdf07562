# A spare that died before its first save gave status 1

**Found by** a review of `--collect`, by a model.

**How it showed.** A spare took a seat, and its host died before it had answered for any files. The pod did all its work again, and every
file arrived. The run still ended with "some of its results may still be on" that host.

**Cause.** A new debt counted from superstep 0, so only a replay from there forgave it.

**Fix.** It counts from the start of the view in which the machine first had a seat.

**Cost.** None. A launcher that has missed a view cannot tell which was the first, and counts from 0 as before. So it does for the
machines of a run's first view.

**Test.** `test_a_spare_that_dies_before_its_first_save_owes_nothing` in `tests/launch/test_collect.py`.
