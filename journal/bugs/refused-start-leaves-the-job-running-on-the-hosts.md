# The launcher says that the job cannot start, and leaves it running on the hosts

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The `--collect` folder cannot be made on the hosts (a read-only or foreign path). Plain use. Expected: A refusal with
nothing left, or a job that runs. Got status 2, "the job cannot start"; 20 s later it runs on all 3 hosts, in superstep 174, with its ports
taken and no launcher able to stop it.

**Cause,** at `cd084d8`: src/cli/remote/relay.cpp:205 throws after start_agent(); run_relay sends `Ended`, which means "the agent is gone",
and leaves the agent (read). A ledger that cannot be written (collect.cpp:85) ends the relay in the same way in mid-run.

**Fix.** The folder and the ledger are made before the agent starts. A ledger that fails later only makes files go twice.

**Cost.** None.

**Test.** `test_a_folder_that_the_hosts_cannot_make_starts_no_agent` in `tests/launch/test_delivery.py`.
