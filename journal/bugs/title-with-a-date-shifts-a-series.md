# A title with a date in it shifted a series

**Found by** independent testing of a fix to the readers, by a model.

**How it showed.** Under `# Design storm, 6 hours after 2024-07-01 06:00` the rows counted from that date, with status 0.
`cd084d8` was right.

**Cause.** The fix that reads `hours since DATE` took any such words in any note.

**Fix.** An amount is no unit. In a title only `since` moves the origin, and `after` or `from` is refused if it would.

**Cost.** None.

**Test.** `tests/flood_files/series_file_test.cpp`, beside the cases of `hours since`.
