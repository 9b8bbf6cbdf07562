# A confirmed stop is undone by the launcher's automatic resume

**Found by** independent testing of the launchers, by a model.

**How it showed.** A job that was stopped on a host at superstep 16 was soon running again.

**Cause.** The launcher had missed the report of the stop, and the next relay removed it unread.

**Fix.** A relay that finds such a report of its launcher's earlier run passes it on, and starts no agent.

**Cost.** None.

**Test.** `test_it_leaves_a_job_that_was_stopped_on_a_host_meanwhile` in `tests/launch/test_endings.py`.
