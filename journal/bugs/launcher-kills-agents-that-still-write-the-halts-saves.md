# The launcher killed agents that were still writing a halt's saves

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Superstep 20 was saved in memory and no copy was lost, but the resume began at 0.

**Cause.** Both launchers gave agents 5 s to exit, and more only for lines of output.

**Fix.** An exiting agent goes on reporting until its disk is done, and launchers wait for that. The local one also keeps frozen
machines, however many, while a pod may need their copies.

**Cost.** A disk that hangs holds the launcher up until Ctrl-C is given twice.

**Test.** `test_the_launcher_waits_for_the_saves_that_a_halt_writes` in `tests/faults/test_departures.py`. The launcher for ssh
shares the predicate, and has no test of its own for it.
