# With a host missing, the same command said that a finished job "starts again"

**Found by** independent testing of the core, by a model.

**How it showed.** Five of six hosts got the command again. They exited with 75, and status went from `finished` to `halted`.

**Cause.** With too few machines, the planner looked only for an unfinished job.

**Fix.** It looks for a finished one too, after the same wait for the missing machines.

**Cost.** None.

**Test.** `NeedsNoFullSetOfMachinesToSayThatAJobHasFinished` in `tests/protocol/planner_test.cpp`.
