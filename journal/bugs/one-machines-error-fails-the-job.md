# Low memory or a bad mount on one machine failed the job

**Found by** independent testing of the forecast, by a model.

**How it showed.** One machine had under 48 MiB free for two seconds, or a read-only results folder. Or a spare without a mount got a seat. All machines left with status 1, with spares idle, and `--resume-attempts` did not apply.

**Cause.** Whatever a worker reported, and the agent's own finding on memory, counted as the program's failure. Only a worker that died in silence got a second machine. In a control group, reclaimable slab counted as used, and `memory.high` was not read.

**Fix.** These errors are [symptoms of the machine](../sick-machines.md#errors-that-the-program-meets), until a third machine has them.

**Cost.** An exception that only one rank meets takes 2 s and two rollbacks more to fail the job.

**Test.** `tests/faults/test_errors_of_one_machine.py`, `SickMachine.GivesUpItsSeatForAnErrorThatNoOtherMeets`, `AvailableMemory`, and the simulator's sick machines.
