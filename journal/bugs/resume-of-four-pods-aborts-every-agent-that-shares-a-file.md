# A resume of four pods aborted the agents that shared a file

**Found by** independent testing of programs that write files, by a model.

**How it showed.** `std::out_of_range` in each agent, at every resume. No release has it.

**Cause.** The plan has only the watched pods' origins, and the judge looked up any pod's.

**Fix.** The others get the job save that all share. If pods resume from saves of their own, all their changes count as standing. MPI programs, whose host keeps its own order, no longer pass the judge.

**Cost.** None.

**Test.** `test_through_a_resume_of_pods_that_the_plan_leaves_out` in `tests/faults/test_file_habits.py`.
