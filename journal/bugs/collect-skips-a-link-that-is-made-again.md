# A link that a job makes again is not collected

**Found by** independent testing, by a model.

**How it showed.** Three jobs linked `best` to the old files A, B and A. The launcher kept B, with status 0.

**Cause.** Only the stamp of the link's target was compared with what the host had before the job.

**Fix.** A name with a link on its way that was made during the run is the job's.

**Cost.** What lies behind such a link is sent once in each job.

**Test.** `ALinkThatIsMadeAgainIsTheNewJobs` in `tests/launch/collect_test.cpp`.
