# A resume that adds `--archive` leaves out kept lines in silence

**Found by** independent testing of the launchers, by a model.

**How it showed.** Lines 20 to 122 were never printed, with status 0.

**Cause.** With an archive, the mark in `--dir` was ignored, and a run with no mark counted as all printed.

**Fix.** The mark is kept and read in both places.

**Cost.** With an archive, each batch of lines syncs a second small file.

**Test.** `test_missing_lines_are_named` in `tests/launch/test_kept_lines.py`.
