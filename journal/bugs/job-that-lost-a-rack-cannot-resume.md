# A job that had outlived a rack could not be resumed

**Found by** independent testing of the core, by a model.

**How it showed.** The six machines that had run it were refused for want of a third domain.

**Cause.** A resume was held to the rule for a new job.

**Fix.** A saved job resumes on two domains, after 3 s of waiting for a third.

**Cost.** None.

**Test.** `ResumesOnTheTwoHostsThatAreLeft` in `tests/protocol/planner_test.cpp`.
