# After a host was cloned, the earlier version won

**Found by** independent testing of `--collect`, by a model.

**How it showed.** The launcher kept hour 150 for hour 160, with status 0.

**Cause.** One folder's versions were ordered by their serials alone, which a copy or a backup repeats.

**Fix.** Places are compared first, and the serial only breaks a tie.

**Cost.** None.

**Test.** `ACopyOfAFolderIsOrderedByItsPlaces` in `tests/launch/collect_test.cpp`.
