# Blank `--join` hosts began a saved job again, although the hosts with the save were calling

**Found by** independent testing of [an earlier fix](blank-spares-begin-a-saved-job-again.md), by a model.

**How it showed.** The `--join` hosts were replaced, and the hosts with the save were started 3 s before them. The job began at 0 in 7 starts of 12, and the saved hosts stayed out.

**Cause.** The control's thread passed on four of its five handlers, so no real founder ever heard who was calling. The planner's test filled that list by hand, and the simulator has no discovery.

**Fix.** A structured binding names every handler, so one that is left out does not compile. A call now also says whether the host has a job save. A new job waits the cut-off time for such a
caller, and 3 s for any other, so a dead host delays a start but does not block it.

**Tests.** `Founding.AJoinHostHearsWhoIsCallingBeforeThereIsAStore`, `Planner.WaitsTheCutOffTimeForACallerThatHasAJobSave`, and `test_blank_join_hosts_wait_for_the_saved_hosts_that_have_called` in `tests/saves/test_one_run.py`.
