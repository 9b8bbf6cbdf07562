# An evicted machine kept `--start-over`, and an automatic resume discarded the job

**Found by** independent testing of the core, by a model.

**How it showed.** The evicted `--join` host drew up the next plan, from 0.

**Cause.** The flag was cleared on the path of a halt only, and the planner went by its own machine's flag.

**Fix.** The flag is never cleared. Each volunteer says which job is its own: the one whose plan it has seen, or whose
id its launcher drew. Nothing is started over if any disk has a record of such a job. That also covers a replacement
host that is given the job's first command.

**Cost.** None.

**Test.** `StartsOverOnlyOnce` in `tests/protocol/planner_test.cpp`.
