# One disk of another job hid that the job had finished

**Found by** independent testing of the core, by a model.

**How it showed.** A spare had another job's save, and stayed out. Once the job had finished, the same command exited with 2, as its arguments had "changed", and
advised `--start-over`, which would have deleted that save.

**Cause.** Only an unfinished job counted as the command's own, so any stranger with a save outranked a finished one.

**Fix.** A job that this very command has finished is its own too, if most of its voters are there. An unfinished job of the same command still comes first.

**Cost.** It made [a `--dir` forget the other save](finished-command-makes-dir-forget-a-saved-job.md), which is fixed. With fewer of its voters, or a stranger that differs only in its code or settings files, the refusal stays.

**Test.** `Planner.SaysThatAJobHasFinishedBesideAnotherJobsSave` in `tests/protocol/planner_test.cpp`.
