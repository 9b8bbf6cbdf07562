# A hot start forgot its warnings

**Found by** independent testing of the flood guide, by a model.

**How it showed.** After a hot start that kept its peaks, `warnings.csv` had a peak of 1.006 m where `greatest_level.tif` had 2.001 m, and lacked a gauge that had been flooded.

**Cause.** The state had nothing of the gauges.

**Fix.** It has the attribute `warnings`. Rows are matched by cell and warning level, since names and order may change.

**Cost.** A state of an earlier release has no warnings, and a gauge that is new or has another warning level counts from the hot start.

**Test.** `test_warnings_go_on_through_hot_starts_that_keep_their_peaks` in `tests/flood_files/test_gauges.py`.
