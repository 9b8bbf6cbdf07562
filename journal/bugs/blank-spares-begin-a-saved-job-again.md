# Spares kept no record, so they began a saved job again

**Found by** independent testing of the core, by a model.

**How it showed.** The `--join` hosts had come back as spares with empty disks. After a stop they were started first,
and ran from 0.

**Cause.** A spare wrote a record only if it had one of this job.

**Fix.** A spare writes one as it hears the plan, and another at the end. Before a new job begins, the founders also
wait up to 3 s for every agent that has asked them for the store, and in a fleet of up to 256 those ask five times a
second. Hosts that are all truly blank still begin a new job, which disks with a save refuse to join.

**Cost.** A synced write on each spare for each job save. If every seated disk is lost and a spare is left, the same
command asks for `--start-over`.

**Test.** `test_blank_spares_know_of_the_job_and_wait_for_its_disks` in `tests/saves/test_one_run.py`, and
`BeginsNoJobBeforeAllWhoCalledHaveCome` in `tests/protocol/planner_test.cpp`. The history driver no longer puts hosts
with records first.
