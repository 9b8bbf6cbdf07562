# A paused machine woke and overwrote a newer result

**Found by** independent testing of the core under random faults, by a model. 0.4.0 has it too.

**How it showed.** A machine was paused and replaced. It woke before it heard of that, and its workers wrote their old superstep's files over the last ones, with status 0.

**Cause.** Only other ranks' later notes counted, and the successor has the same rank.

**Fix.** An agent that has stood still reads the notes anew. A worker whose rank has changed the file in a later view gets a shadow, and its writes in place are left out.

**Cost.** One more timer in each agent.

**Test.** `test_a_machine_that_wakes_after_its_eviction_overwrites_no_file`.

Nothing fences a worker that was paused between the agent's answer and its call, that appends through an open file, or that wakes after the job has finished and removed its notes.
