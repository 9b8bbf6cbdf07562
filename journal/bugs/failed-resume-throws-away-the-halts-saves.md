# A failed resume threw away an early halt's saves

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The halt had named superstep 41. After one failed resume the job began at 0.

**Cause.** A failed job without a job save counted as over, wherever its run had begun.

**Fix.** A run that began from any save is never over by a failure. Disks with a halt's saves also stay out of other jobs.

**Cost.** None.

**Test.** `Chains.AFailedResumeKeepsTheHaltsSavesThatItBeganWith` and `Planner.KeepsAHaltsSavesFromAnotherJob`.
