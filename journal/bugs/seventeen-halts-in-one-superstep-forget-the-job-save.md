# After 17 halts in one job superstep, a resume denied the job save

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Its files were all in the archive, and were said to be on no disk.

**Cause.** A link kept its newest 16 sources, and dropped the run that had written the job save.

**Fix.** That run stays, and the one before it in the list goes.

**Cost.** None.

**Test.** `Chains.AnyNumberOfHaltsLeavesTheJobSaveNamed`.
