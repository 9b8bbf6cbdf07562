# An offset in minutes was read as hours

**Found by** independent testing of the forecast, by a model.

**How it showed.** Under `utc_offset_minutes`, 60 was taken for 60 hours, and -300 for -3:00.

**Cause.** A bare number was hours, with no limit.

**Fix.** The label's unit counts. An offset beyond 14 hours, or a bare number of three digits, is refused.

**Cost.** None.

**Test.** `PassesOverNoColumnOfOffsets` in `tests/flood_files/series_file_test.cpp`.
