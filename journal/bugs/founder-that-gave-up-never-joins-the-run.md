# A host that gave up on a founding never joins the store that came of it

**Found by** the project's own CI.

**How it showed.** `test_blank_join_hosts_that_come_late_join_the_resume` hung, in 5 of 12 runs on a loaded host. One saved host said for the whole job that the others were "still ending a run", and never exited.

**Cause.** Hosts with different lists of elders signed different proposals at one moment, and so gave them up at one moment. Two then signed the third's, from its last greeting, and founded that store. The third shunned it for ever. So did any host that had once greeted an agent which was ending alone.

**Fix.** Such a doubt lapses after 10 s. The host still never signs for that store again, and joins as any newcomer does.

**Cost.** None. Such a host comes 10 s late.

**Test.** `Founding.AFounderThatHasGivenUpJoinsTheStoreThatCameToLifeAfterAll` and `AHostThatHasHeardOneAgentEndAloneJoinsTheRunThatGoesOn`. Both waited in vain before the fix. The first test then passed 15 of 15 runs under the same load.

**Wrong guess.** The failure was first taken for a race of the test with the job's end.
