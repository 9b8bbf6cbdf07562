# Slurm jobs whose numbers were 96 apart could not share a node

**Found by** independent testing of the launchers, by a model.

**How it showed.** The second ended at once with "the port is in use".

**Cause.** Ports followed from the job's number alone.

**Fix.** The launcher asks the nodes which ports they listen on, and takes a block that is free on all. Blocks are only as large as the job needs, so jobs with one agent a node begin their search at one of 6,144 places. Two that begin at the same place in the same second can still collide.

**Cost.** One more `srun` for each node at a launch.

**Test.** `SharedPorts.LeaveOutThoseThatSomebodyListensOn`, and `test_jobs_whose_numbers_lead_to_the_same_ports_share_their_nodes`.
