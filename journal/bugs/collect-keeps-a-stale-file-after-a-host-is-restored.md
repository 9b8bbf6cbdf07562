# A restored host's newer results were never collected

**Found by** independent testing of `--collect`, by a model.

**How it showed.** One file stayed at hour 164 of 199, with status 0.

**Cause.** One folder's versions were ordered by their serials alone, which a copy or a backup repeats.

**Fix.** Places are compared first, and the serial only breaks a tie.

**Cost.** None.

**Test.** `AFolderThatIsRestoredIsOrderedByItsPlaces` in `tests/launch/collect_test.cpp`.

**Rejected.** A new folder id for each launch: a removal or a loss has its entry's place, and would no longer replace it.
