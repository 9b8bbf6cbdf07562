# An archive of the first release was refused if it had no save yet

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Its empty `saves` was taken for the user's.

**Cause.** Such an archive has no mark, no record and no file.

**Fix.** An empty `saves` is in nobody's way. The same stop can leave a `--dir` with no event, which is known by
its two locks.

**Cost.** None.

**Test.** `test_what_the_first_release_left_is_not_in_the_way` in `tests/saves/test_whose_save.py`.
