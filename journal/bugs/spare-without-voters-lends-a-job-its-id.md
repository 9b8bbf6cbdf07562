# A spare that never heard of the voters let a job begin twice

**Found by** the simulator, with seed 20044601 of `2276035`: "two sides could both resume".

**How it showed.** A job named its voters, and all its machines crashed before the first job save. A spare had booted between the crashes. The
next run had the spare's disk and three blank ones. It started from 0 under the same job id, and named voters of its own. Had the first
disks turned up again, each set would have been a majority of its own list.

**Cause.** The root named the first voters, so a record could lack them, and any disks are a majority of an empty list. The same held for the
saves that a halt wrote in that time.

**Fix.** The first plan names the voters, so a job's id never passes on without a majority. The root *confirms* them once all seated
machines have a record. Until then a blank disk may be a voter's, as after a power cut in the job's first moment. So if most are missing, none is confirmed
and there is no save, the command begins a new job, as it does on blank disks. It keeps the mark of printed lines. Agents that resume by themselves never do that.

**Not taken.** Refusing there too: the same command would not have started after that power cut, with every disk present.

**Cost.** A run that loses most of its machines in its first moment halts, as it does later. If a cut comes before most have heard of the plan, the
agents do not resume by themselves.

**Test.** `FirstPlan` in `tests/protocol/planner_test.cpp`. The simulator's check of two sides now covers every record.
