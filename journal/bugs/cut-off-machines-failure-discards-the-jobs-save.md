# A worker that failed on a cut-off host made the next resume delete the job's save

**Found by** independent testing of the core, by a model that read the code and then showed it on real processes. `cd084d8` has it too.

**How it showed.** Before the first job save, a host lost its network, and its worker threw for that. The others seated a spare, went on, and were stopped at 41.
With that host back, the same command began at 0 and deleted the save. If it was the root and still reached the archive, it did not even have to come back.

**Cause.** A job that fails with nothing saved is recorded as over, so that a mended program starts anew. The host wrote that of a failure which no store had confirmed,
and one such record outweighed all that named a job save.

**Fix.** Only a confirmed failure is recorded so. And such a record does not count beside one of the same job that names a job save. That also covers disks that
`cd084d8` has marked, and a failure that crosses the first save.

At first an unconfirmed failure left no mark at all. Independent testing of that, by a model, showed that a rerun with a mended environment then left out the lines that
the failed run had printed, and was refused on other hosts. A record now has `has_failed`. If most voters have that and none names a job save, the failure counts as confirmed.
Going by one such record was wrong too, as the next such testing showed: the failed host and two blank ones ran a second copy beside the live job.
A rerun on a minority of the hosts is refused without `--without-majority`, as after any halt.

**Cost.** One more name in a record. After a failure that the store did not confirm within a second, `polder stop` on a host of `--join` exits with 69.

**Test.** `test_a_failure_beyond_a_cut_discards_no_save` in `tests/saves/test_one_run.py`, `Planner.ResumesASaveBesideADiskThatSawTheJobFailBeforeIt`
and `Planner.BeginsANewJobAfterAnUnconfirmedFailureOnlyIfMostSawIt`.
The first try at a test killed the worker with `SIGABRT`, which only restarts it.
