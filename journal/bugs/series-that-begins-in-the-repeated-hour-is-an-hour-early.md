# A series that began in autumn's repeated hour was an hour early

**Found by** independent testing of the forecast's files, by a model.

**How it showed.** Rows of 02:30, 02:45 and 03:00 in local time, on the night when the clocks go back, got a gap of 75 minutes. A nowcast that is issued in that hour is such a file.

**Cause.** The two hours were told apart by the row before, which a first row lacks.

**Fix.** The file is read both ways, and the later hour counts if the times still rise and have fewer different gaps.

**Cost.** A file of two rows, or one that lies wholly in that hour, is still taken for the first.

**Test.** `test_a_series_may_begin_in_either_of_autumns_two_hours` in `tests/flood_files/test_inputs.py`.
