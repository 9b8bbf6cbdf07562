# The status on a hung disk said "running" after the halt

**Found by** independent testing of the core, by a model.

**How it showed.** One host's file system was frozen, and the job halted for it. That host's `polder status` went on saying
`running` and `protected`.

**Cause.** The agent could neither replace its report nor exit, and a report counted for as long as its writer held the lock.

**Fix.** `polder status` and the page say `unknown` once no live agent of this host has reported for 30 s. Launchers, `stop` and
`drain` judge as before, since they must still signal such an agent. The tester's idea of 10 s was not taken: a busy disk can hold
reports up for that long, and none halts a job in under 30 s.

**Cost.** None.

**Test.** `test_a_machine_that_cannot_report_does_not_say_running_for_ever` in `tests/cli/test_cluster_form.py`. It stops the
agent in place of its disk. The tester's script freezes a real one.
