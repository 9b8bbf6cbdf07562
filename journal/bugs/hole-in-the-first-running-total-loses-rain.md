# A hole in the first of some totals lost rain

**Found by** independent testing of the forecast, by a model.

**How it showed.** 18 mm for 21.

**Cause.** The search for an earlier total found none, though it is 0 where the bounds begin.

**Fix.** The first grid is part of its total, and the start of the bounds is a reading of 0.

**Cost.** None.

**Test.** `test_a_hole_in_the_first_of_some_totals_loses_no_rain` in `tests/flood_files/test_file_claims.py`.
