# A paused machine woke and overwrote a newer result

**Found by** independent testing of the core under random faults, by a model. 0.4.0 has it too.

**How it showed.** A machine was paused and replaced. It woke before it heard of that, and its workers wrote their old superstep's files over the last ones, with status 0.

**Cause.** Only other ranks' later notes counted, and the successor has the same rank.

**First fix.** An agent that had stood still read the notes anew, and gave a shadow to a worker whose rank had changed the file in a later view. That did not fence a worker that was paused between
the agent's answer and its call, that wrote through an open file or a mapping, or that woke after the job had finished and removed its notes. Nor did it cover children or MPI programs.

**Fix.** [A lease](../leases.md) that the kernel enforces. The first fix is deleted.

**Tests.** `test_leases.py`, and `test_a_machine_that_wakes_after_its_eviction_overwrites_no_file`.
