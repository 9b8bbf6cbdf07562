# A worker that failed on a cut-off host made the next resume delete the job's save

**Found by** independent testing of the core, by a model that read the code and then showed it on real processes. `cd084d8` has it too.

**How it showed.** Before the first job save, a host lost its network, and its worker threw for that. The others seated a spare, went on, and were stopped at 41.
With that host back, the same command began at 0 and deleted the save. If it was the root and still reached the archive, it did not even have to come back.

**Cause.** A job that fails with nothing saved is recorded as over, so that a mended program starts anew. The host wrote that of a failure which no store had confirmed,
and one such record outweighed all that named a job save.

**Fix.** Only a confirmed failure is recorded so. And such a record does not count beside one of the same job that names a job save. That also covers disks that
`cd084d8` has marked, and a failure that crosses the first save.

**Cost.** After a failure that the store did not confirm within a second, the job counts as unfinished. The same command resumes it, and a changed program starts anew as before.
A host that was cut off says that it cannot tell how the job stands, when asked to stop it.

**Test.** `test_a_failure_beyond_a_cut_discards_no_save` in `tests/saves/test_one_run.py`, and `Planner.ResumesASaveBesideADiskThatSawTheJobFailBeforeIt`.
The first try at a test killed the worker with `SIGABRT`, which only restarts it.
