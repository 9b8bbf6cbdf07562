# A root that woke deleted its successor's cause log

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The successor's next append failed, and the job halted. Seed 1000810004247 showed the same.

**Cause.** A rewrite removed every other file of the run.

**Fix.** In the archive, a file's name has the root's view, and a rewrite removes only those of earlier views, and none of another job. The simulator's archive
does the same for views.

**Cost.** None.

**Test.** `CauseFilesTest.ARootThatWakesLeavesItsSuccessorsLog`.
