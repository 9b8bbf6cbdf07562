# A stop during a rollback of a resumed run saved far behind

**Found by** independent testing of the core, by a model.

**How it showed.** A job of one pod lost power at superstep 250, and resumed from its job save at 15. At 132 a machine crashed, and the job was stopped during the recovery. It saved superstep 30.

**Cause.** A stop first lets a pod make good what it had finished, and told how far that was by the mark of the output. That mark stands still while a resumed run repeats what an earlier one has printed.
Our first guesses were wrong: in a job's first run, a stop saved rightly after every kind of crash that we tried. And a pod that has not rolled back hides the bug, since the line is aimed beyond it.

**Fix.** The root also marks the round that all pods have passed, until the output's mark takes over. A pod's own replay horizon would not do: other pods, which wait at the stop's line, may never have come that far.

**Cost.** Eight bytes in reports, orders and bulletins. Such a stop waits for the replay, as any other does.

**Test.** `Root.StopsOnlyOnceARollbackIsMadeGoodAlsoBehindWhatAnEarlierRunHasPrinted`.
