# A resume mixed the files of two runs with one number

**Found by** independent testing of the core, by a model.

**How it showed.** Two resumes `--without-majority` each saved superstep 200. A third took files of both, and its ranks
held different sums.

**Cause.** Both had run number 2, so their labels were equal.

**Fix.** A run's id is its number followed by 40 random bits (`src/protocol/identity.hpp`). It fits the old field, so no
label changes its form. With that, a job that begins again keeps its id, and the special case for it is gone.

**Cost.** None.

**Test.** `GivesEachResumeAnIdOfItsOwn` and `TakesAllFilesFromOneRun` in `tests/protocol/planner_test.cpp`.
