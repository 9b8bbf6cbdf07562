# A host with another job's finished record made a saved job start anew

**Found by** independent testing of the core, by a model.

**How it showed.** One host of a stopped job was replaced by one on which another job had finished. The job began at 0
and deleted its save.

**Cause.** The planner picked one record by run number and job save, across all jobs. Those numbers mean nothing between
two jobs.

**Fix.** `src/protocol/lifecycle/ownership.cpp` sums the records up job by job. The command's own job comes first, then
any other with a save, and a finished one last. A record lists the jobs that had finished or were started over
(`retired`), and only those give up their disks. A disk with any other job's save is left out of the plan. Two saved
jobs of one command with equal claims are refused as ambiguous.

**Cost.** A disk that was away while its job finished, and for 64 jobs since or under an earlier release, is refused
until it is cleared or `--start-over` sees it.

**Test.** `test_a_host_of_a_finished_job_replaces_one_of_a_saved_job` in `tests/saves/test_whose_save.py`,
`NeitherObeysNorTakesTheDiskOfAnotherJob` in `tests/protocol/planner_test.cpp`, and the simulator's foreign disks.
