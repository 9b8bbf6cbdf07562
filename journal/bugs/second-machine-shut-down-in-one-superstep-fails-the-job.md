# A second shutdown in one superstep failed the job

**Found by** independent testing of the core, by a model.

**How it showed.** The job ended with status 1, "was killed by SIGTERM".

**Cause.** Only SIGKILL counted as coming from outside, and any two other deaths at one position as a bug of the program.

**Fix.** SIGTERM and SIGHUP count as from outside, and so does any death on a machine that is draining. Those are counted apart,
by machine, and five on one machine at one position halt the job.

**Cost.** A program that always kills itself halts with 75, where it failed with 1.

**Test.** `test_shutdowns_in_one_superstep_are_no_fault_of_the_program` and
`test_a_worker_that_is_killed_every_time_halts_the_job` in `tests/faults/test_departures.py`.

The test once waited in vain for its third rollback, probably after it had signalled a worker that a late report still listed. It now
waits for new workers.
