# The same command after a failed collection exits with 0, and the results are still missing

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** One host's ssh is down at the end, which rightly gives status 1. It comes back, and the user or a script runs the command
again, over 30 s later. Expected: 3 files, or status 1 again. Got "this job has already finished", status 0, and 2 of 3 files. The third is
on the host, which the relay has just visited.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:42 and :76 send only files newer than this run's start (read). After a write that failed
on the launcher, the ledger hides them too.

**Fix.** A host keeps a ledger of receipts for the whole job, and whatever is not in it is due. It begins as a listing of the folder, taken
before the first agent starts, so no clock decides what belongs to the job. Left open in 0.3.0: the second command exits with 0 if a host is out of
reach again, or is seconds slower to log in to than the others.

**Cost.** None.

**Since 0.4.0** ([results by position](../results-by-position.md)). A host that has not delivered leaves a gap, which fails every run until it is filled.

**Test.** `test_the_same_command_fetches_what_could_not_be_written` in `tests/launch/test_delivery.py`.
`test_a_host_that_dies_before_its_first_file_fails_each_run_until_it_is_back` in `tests/launch/test_collect.py`.
