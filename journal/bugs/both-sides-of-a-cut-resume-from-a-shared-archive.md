# Both sides of a cut resumed from a shared archive

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Both ran, one deleted the other's cause log, and printed lines were contradicted.

**Cause.** The archive gives all votes to each reader, and its lease was checked seconds before the plan.

**Fix.** A founder proposes a plan only once it has claimed the archive: the record is as it read it, nobody renews the lease, and it has made the next numbered
folder. It holds the lease until the root has written the record. A run also leaves the cause logs of runs with its own number. And a root removes other roots'
drafts of the record, so one that stalled before its rename cannot put an old record back.

**Cost.** A few operations on the archive before each plan.

**Test.** `ArchiveTest.OneOfManyClaimsWins`, `AClaimFailsOnceARunHasComeAndGone`, `CauseFilesTest.ARunLeavesTheLogOfOneThatItHasNotSeen`, and
`test_a_side_that_has_read_the_archive_begins_no_run_beside_another` in `tests/saves/test_one_run.py`.
